# An oversized FINAL is not charged to its source

- **Found by** a model-run reading of what [the account](../memory-account.md) leaves out. No real host was seen to die of it.
- **Symptom.** In the simulator, a source whose account refused 2 MiB still built and sent a FINAL of 1 MiB of events.
- **Cause.** FINAL is built after the seal, when it cannot be refused. It exceeds its budget if rounds do not converge, or if state grows during the cut.
- **Fix.** Just before the seal, a FINAL above its budget is charged at three times its size, as essential. A refusal aborts the attempt, and the VM resumes on its source.
- **Cost.** Each blackout includes one more count of the remainder, and that of an oversized FINAL may include a measurement. Not benchmarked. A VM whose FINAL never fits cannot leave until its host has more memory.
- **Test.** `HostMemoryTest.SourceAbortsBeforeAnOversizedFinalThatItCannotHold`.
