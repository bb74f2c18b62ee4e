# A native guest's clock went back at a move

**Found by** an independent, model-run test of native guests on busy cores.

**How it showed.** Two guests saw `cutover_get_time` fall by 0.9 and 1.4 ms when they left the same host.

**Cause.** The daemon took the offset of its loop's clock from CLOCK_MONOTONIC from one pair of readings. A loss of the core between them
shifted what its guests read, but not what it exported.

**Fix.** It takes the highest of 32 samples, each of which can only be too low. The error is then one reading's duration, far less than any
handoff takes.

**Cost.** None.

**Test.** `LinuxPlatformTest.PreemptionDoesNotShiftTheClocksOfGuests`.
