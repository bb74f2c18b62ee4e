# The results of killed clients aborted a host

**Found by** an independent, model-run test of the clients.

**Symptom.** About 500 runs of `cutover guest web < file | head -1` took 512 MiB, and the host aborted.

**Cause.** Each client left up to 4,096 unconfirmed results of about 250 bytes. Only a reply's data and ports counted toward the VM's 16 MiB, so these
counted as 0 and never expired.

**Fix.** `GuestResultLog` stores one byte for a call, and its encoded reply unless that is empty or a standard error. Everything counts at its real size, for the VM and
in the host's account. Above 8 MiB, or when the host is short, a call starts only once its client has confirmed the earlier ones. Refusing calls at
the limit would have let a few dozen killed clients lock out every other for 5 minutes.

A first version reserved 192 bytes for each waiting call, which might end with an error. 43,000 calls to a paused peer then ended pipelining for the whole VM.

**Cost.** While dead clients' results take 8 MiB, which lasts until they expire, the VM's clients make one call per round trip. 16 MiB holds 2% fewer
replies of 4 KiB.

**Test.** `UnconfirmedErrorsStayWithinTheLimitAndBlockNoClient` in `src/testbed/simulator/guest_stream_test.cc`.
