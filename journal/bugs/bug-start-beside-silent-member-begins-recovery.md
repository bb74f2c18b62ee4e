# A host's start began a recovery while an etcd member was silent

- **Found by** an independent, model-run test of the directory's generations.
- **Symptom.** With one follower paused, a host's start began a new generation. Another host was off, so `vm create` failed until it was fenced.
- **Cause.** The only running host watched for requests on the paused member, and needed about 4 s to leave it. The starting host waited 2 s for a
  voucher.
- **Fix.** A host that has just started has lost no stream, so it has no sign of a restore. It waits 8 s, which covers the voucher's change of member.
  The wait affects only availability.
- **Cost.** The first host of a stopped fleet starts 6 s later, unless the fleet is on loopback.
- **Test.** `test_start_while_the_only_voucher_leaves_a_silent_member_starts_no_recovery` in `tests/e2e/test_restore_attachments.py`.
