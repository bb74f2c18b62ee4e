# A host's call limit ended calls that it had admitted

Found by an independent, model-run test of the clients. They ended with `outcome_unknown`.

The cause and the fix are in [bug-overload-is-not-an-answer.md](bug-overload-is-not-an-answer.md). Test: `test_guest_call_waits_while_its_probes_meet_a_limit`.
