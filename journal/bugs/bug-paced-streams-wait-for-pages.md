# A moving guest's calls to healthy peers waited for rounds of pages

- **Found by** an independent, model-run test of [the fix that paces streams](bug-log-limit-blocks-call-queue.md).
- **Symptom.** A native guest dirtied 32 MiB and kept 120 writes unfinished toward each of 12 peers. Drained at 16 MiB/s, it completed no write for 9 s. Its reads waited 1.5 s.
- **Cause.** A paced stream transmits nothing until its next export. The limit began while pages made each round last 2 s, an export carries about 1 MiB, and nothing lifted the limit.
  Even without pages, a stream waited while all logs crossed the migration's link, although its peer would have acknowledged them in 50 ms.
- **Fix.** No limit starts before the cut is due while more than 1 MiB of pages remains. Any limit is lifted when no state has been acknowledged for 100 ms and two round trips,
  as with a paused destination. That time doubles at each lift, so that a VM still moves over any link.
  A stream whose receiver acknowledges 1.25 MiB/s within 200 ms refuses calls at its limit and keeps transmitting. It is paced only if its latency then exceeds 200 ms,
  or if refusals let less than one call queue pass in 100 ms.
- **Cost.** A guest with both large logs and many dirty pages has its pages throttled first, and its calls afterwards. A refusal can hold the guest's other calls for about 100 ms.
  Streams that read, or that are slower than the above, still wait for exports in the last rounds: 3.0 s in `StreamsThatReadWaitForASlowPass`, which is expected to fail.
  Pacing a reader only once its results pile up lowered that to 1.4 s, and was not kept.
- **Test.** `LogPacingTest.WritesDoNotWaitForRoundsOfPages`, `WritesToFastPeersDoNotWaitForASlowPass` and `WritesDoNotWaitForAPausedDestination`.
