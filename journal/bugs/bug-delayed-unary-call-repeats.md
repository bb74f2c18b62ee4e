# A delayed CallGuest ran a second time

- **Found** while fixing [the same fault in streams](bug-delayed-stream-repeats-call.md).
- **Symptom.** A copy of a write arrived after its session and 256 others had ended, and overwrote a newer value.
- **Cause.** The VM had forgotten the client. A late call 1 looks like a new client's, and a second late call like the repeat that the API prescribes
  after `is_session_forgotten`. `CallGuest` has no round trip in which to ask.
- **Fix.** The VM keeps the id and the last sequence of every ended session that has run a `CallGuest`, for good, as it does the ids of lost peers.
  Rounds carry them 4,096 at a time. A required challenge would break clients that follow the documentation, a filter saturates, and a longer list only
  moves the limit.
- **Cost.** Up to 56 bytes of the host's memory for each such session, and 16 in each pre-copy. Streams cost nothing. A move to a host before 0.6.0
  drops the records.
- **Test.** `test_late_copy_of_an_ended_session_does_not_run` in `tests/e2e/test_unary_guest_calls.py`, and
  `GuestSessionsTest.LateCallsOfEndedSessionsDoNotRunAfterMoves`.
