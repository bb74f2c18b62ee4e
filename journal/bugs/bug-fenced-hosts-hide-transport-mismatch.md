# Fenced hosts hide a mismatched transport

- **Found by** an independent, model-run review of the checks at start.
- **Symptom.** With 64 fenced or removed hosts whose names sort first, a host with another `channel.transport` than the fleet's became ready.
- **Cause.** The check read the first 64 host records, and skipped the fenced ones.
- **Fix.** It reads on until it has 64 that are not fenced. Reading all would cost a fleet that starts at once the square of its size. 64 dead hosts that nobody has fenced still hide the rest.
- **Test.** `test_transport_is_compared_behind_many_absent_hosts`.
