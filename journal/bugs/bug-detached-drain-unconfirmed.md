# `drain --detach` succeeded for a paused host

Found by an independent, model-run test of the operator's tools. With a deadline under 20 s it exited with 0, although the host had not seen the drain.

The cause and the fix are in [bug-drain-commands-unconfirmed.md](bug-drain-commands-unconfirmed.md). Test: `test_detached_drain_of_a_paused_host_is_unconfirmed_after_its_deadline`.
