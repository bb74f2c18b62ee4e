# A slow client lost its replies on a move to 0.4.0

- **Found by** a failure of `test_pipelined_calls_continue_on_a_host_of_the_last_release` on an overloaded machine. Its output lacked the reply, and
  six further runs passed, so this cause is inferred.
- **Symptom.** A pipelining client that was stopped for 2 s got `outcome_unknown` for calls that had run.
- **Cause.** A 0.4.0 host keeps only a client's last reply, and the cut waited only 1 s for the others to be confirmed.
- **Fix.** The cut waits for as long as a VM waits for any confirmation before it takes a client for silent, which is 5 s. An unbounded wait was
  rejected: a stalled client would keep the VM on a host that is stopping.
- **Cost.** A dead client or a silent peer delays such a move by 5 s. A client that stalls for longer still gets `outcome_unknown`.
- **Test.** `test_move_waits_for_a_client_that_stalls_briefly`.
