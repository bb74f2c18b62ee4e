# A busy sender's logs stayed limited for a dozen useless rounds

- **Symptom.** In `line-rate-backend-moves` the longest operation took 46 to 92 ms, with a stall of only 10.
- **A wrong guess.** The [new rule for late streams](../backlog-guarantee.md) was the suspect. With no stream counted as late, three runs took 63, 77 and 94 ms, against 74, 90 and 92.
- **Cause.** At 2 GB/s the logs exceed 2 MiB, so `LogConvergence` limits them. Each round then left the same 0.8 or 1.6 MB, and the guest sent a fifth to a third of its rate.
  `ChooseStep` doubles the size that it accepts with every second stalled round, from 16 KiB. So it took up to 15 rounds of 2 ms to accept that remainder, while refused calls piled up in the guest.
  The simulator shows this from a round trip of 1 ms. That rule is older than the symptom, and why 202f3edd took only 13 to 17 ms was not traced.
- **Fix.** While the logs are limited, the pause or the cut accepts what FINAL can carry in time. Only the cut after long rounds did so before.
- **Test.** `BusySenderTest.LogLimitDelaysNoCallBy20Ms`, which takes 32 and 36 ms without the fix.

## Options

Simulated figures are the longest operation and the blackout in ms, with 4 channels a guest. The real ones have 50, and are from 12 shared Xeon cores. The options are in a [patch](bug-log-limit-outlasts-its-use.patch) on 908e60c9.

| option (`DP_MODE`) | simulated, 1 ms | simulated, 2 ms | real, longest operation |
| --- | --- | --- | --- |
| Before (0) | 34; 4.6 | 66; 11 | 60, 46, 73 |
| **Take the same pause or cut, but at once (4)** | 14; 4.6 | 29; 11 | with 50 channels the guest needs a pause, so it is the next row's |
| Always pause once the logs are limited (1, 5) | 13; 5.6 | 26; 11 | 12, 14, 11 |
| Also pause for unlimited logs at a stall (2) | | | 10, 8.7, 11 |
| Pause for logs without waiting for a stall (3) | | | 11, 11, 12 |

The others gain up to 4 ms more. But they add pauses that a slow receiver would lengthen, and that was not measured.

In 18 simulated cases with 0.8 to 2 GB/s, 12 or 100 peers and round trips up to 3 ms, 13 did not change. In the other five the longest operation fell from between 93 and 308 ms to between 33 and 225, and no blackout grew by more than 0.2 ms.
The 225 ms are of a sender that fills 89% of its link.

## On real processes

One release build with a switch for the old rule ran six alternating pairs on a VM with 32 EPYC cores. No run had a violation.
The VM was not quiet: it waited for its host for 0.1 to 23 s in each pass, with a median of 6.7 s under both rules.

| ms, in the order of the passes | before | after |
| --- | --- | --- |
| `line-rate-backend-moves`, longest operation | 318, 288, 320, 4,964, 447, 621 | 57, 23, 125, 156, 848, 111 |
| its blackout | 5.1, 3.5, 7.2, 13, 6.6, 5.7 | 7.7, 3.9, 9.2, 10, 13, 6.5 |
| With 4 channels a guest, longest operation | 310, 171, 992, 591, 2,447, 602 | 118, 32, 301, 700, 409, 167 |
| its blackout | 10, 9.1, 8.5, 28, 9.2, 3.0 | 17, 4.8, 11, 7.7, 15, 18 |

The warm-up pair of the first row took 530 and 3,659 ms. The median falls to a third, but the ranges overlap and no run meets the target of 20 ms: the backend's loop has little time to spare for a backlog.
The median blackout is 2 to 4 ms longer, which is within the ranges.

## Two further causes

A trace of each round, and of the longest operation in each millisecond, on 12 Xeon cores of a busy VM.

**The next limit came late.** The first limit is a quarter of the logs. From 8 MB on, that leaves more than FINAL can carry, so a second is needed. It waited for a pass of the logs' former size, at about 1 MB a round,
although acknowledgments had removed most of them. A pass now ends once the current size has been sent. `BusySenderTest.PassEndsEarlyIfAcknowledgmentsShrinkTheLogs` takes 181 ms without that, and 135 with it.

**The destination's I/O threads started late.** Their window of 3 ms for bulk traffic also needed 10 ms without a sleep. In four runs each, they started 6 to 10 ms after the end of the paused round, against 13 to 16 before. The longest operation's gain from that alone was within the noise.

| 12 alternating runs, all with the early threads | median, ms | runs with the limit for over two rounds | their rounds | their longest operation |
| --- | --- | --- | --- | --- |
| Before | 17 | 4 | 11 to 15 | 72 to 91 |
| **The pass ends early** | 17 | 2 | 6 | 33, 45 |
| Instead, pause for logs of up to four times what FINAL can carry (`DP_MODE` 2) | 11 | 4 | 3 | 25 to 52 |

The pause is faster in the runs that meet the target anyway, and misses it as often. Its cost with a slow receiver is still unmeasured, so it was left out.
In the simulator, the early end changed none of 18 cases with round trips up to 3 ms. At 5 ms, two cases gained a quarter and two lost 3%. Counting the limit as the size that a pass must improve on gained more in the first two, and lost 12%.

With both fixes, 12 further runs took 8.9 to 24 ms with a median of 12, against 9.5 to 32 and 13 for the release build of 62583d35. Two of each missed 20 ms, and none of the old build's took 70.
What stands in the way: the exports of 1 MB a round take the source's spare time, so its logs grow to 7 to 15 MB, and any limit then leaves the guest a backlog that it clears after the move.
