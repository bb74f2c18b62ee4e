# A backlog behind a shallow queue lasted for seconds

- **Found by** a change of the simulator's random draws. `BacklogOfAPauseEndsBehindAShallowQueueWithJitter` had passed only for its own seed, and failed for 12 of 19.
- **Symptom.** After a pause of 400 ms, 11 MB/s stayed backlogged on a link of 25 MB/s for 3.2 s in the median seed, and to the run's end in the worst. It was shown only in the simulator.
- **Cause.** The link's limit overshot, and each paced burst then lost 10 to 20%, which is below heavy loss. The stream waited for each repair with a full log, so its mean rate was low,
  and the window took that loss for random. Nothing lowered the limit again.
- **Fix.** A round that loses over 3% and does not use the limit lowers it by an eighth, down to what is used or sustained. The backlog now ends after 1.5 s, and 1.7 at worst, the pause included.
- **Cost.** None was measured on paths with a deep queue, or with random loss of 1, 5 and 20%.
- **Not kept.** Slower growth of the limit, and a sustained rate that ignores reordered counts, changed nothing beyond the seeds' spread.
- **Test.** That test, now for 16 seeds. It passes for 300.
