# Sources kept a queue after other traffic had left it

- **Found by** a fluid model of 40 sources on one uplink. It was not seen on real processes.
- **Symptom.** The mean queue was 1.7 ms after 4 s, and needed over 25 s to return to its 0.55 ms.
- **Cause.** Each source's tolerance for a foreign queue decayed only by 1/512 a round, so the sources refilled the queue with their own pages.
- **Fix.** The tolerance follows a shorter queue by a sixteenth a round, unless a deadline needs the rate. The queue is back within 4 s.
- **Cost.** With no deadline, a source yields sooner to a foreign queue that fluctuates.
- **Test.** `QueueOfManySendersReturnsToItsBaselineAfterForeignTraffic`. Its predecessor required 0.3 ms, which 40 sources miss with no foreign traffic at all.
