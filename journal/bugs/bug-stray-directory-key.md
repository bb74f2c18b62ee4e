# A stray key in etcd ends hosts

- **Found by** a model-run [audit of fatal checks](../fatal-check-audit.md), and then repeated on a real host.
- **Symptom.** After `etcdctl put /cutover/ ""`, a host died, once with `std::length_error`, at its next read through etcd's log. Every host makes such reads.
- **Cause.** Such a read has a compare that is meant to be always true: that `/cutover/` is no key. When it was false, etcd ran no get, and callers indexed an empty list of results.
  A write without compares of its own likewise returned as a success with no results if `/cutover/generation-id` did not match `/cutover/generation`.
- **Fix.** The compare is now that the key's revision is above -1, which holds whether or not it exists. A first fix only turned the crash into an error, so commands failed until the key was deleted.
  `StoreClient` also takes a failed transaction whose caller set no condition for an error that names the keys, and repeats it until its timeout.
- **Cost.** None.
- **Tests.** `test_host_survives_a_key_at_the_directory_prefix`, `StrayKeyDoesNotAffectALoggedRead` and `DamagedGenerationIdFailsAWriteInsteadOfOmittingItsResults`.
