# 64 dead hosts hide a transport mismatch

- **Found by** an independent review of the checks at start.
- **Symptom.** A host with the wrong `channel.transport` started, if the first 64 hosts by name were down and not fenced.
- **Cause.** The check compared 64 records, and a conflict counts only if that host answers.
- **Fix.** It reads on until it has seen 64 hosts without a conflict, and probes those with one, 256 at a time.
- **Cost.** A fleet that restarts with another transport waits up to 2 s for each 256 hosts that are still down.
- **Test.** `test_transport_is_compared_behind_many_absent_hosts`.
