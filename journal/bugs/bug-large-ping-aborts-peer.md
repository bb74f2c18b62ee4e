# A large ping aborted its receiver

**Found by** an independent, model-run review of the code.

**Symptom.** A ping of 16,000 bytes with an unknown field aborted the host that received it.

**Cause.** The pong repeats the ping and adds two fields, and a fatal check required every control message to fit a packet.

**Fix.** Any control message that does not fit is dropped and counted, since each may be lost anyway. An urgent pong from the future, whose delay could overflow, is ignored too.

**Test.** `PingWhosePongExceedsAPacketIsDropped` in `src/testbed/simulator/malformed_peer_test.cc`.
