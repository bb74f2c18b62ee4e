# Pacing pages

## The problem

Version 0.4.0 sent pages in a window that backed off at 2 ms of queue, channels backed off at 20 ms, and VM state never did. On `tools/fabric.py`
with no limit set, the stall was 4.6 / 15.8 ms (p50 / p99), and 11.0 / 17.5 through a 10 Gbit/s uplink. A bare paced copy at the same throughput leaves
the round trip almost unchanged, so the queue was ours.

## The design

`EgressScheduler` keeps a rate for each destination and one for the host. Probes on the channels' path, corrected by kernel receive timestamps and the
peer's reply delay, feed a `RateController` for each. The kernel spaces a batch's segments (`SO_MAX_PACING_RATE`), and `FramePacer` keeps the batches of several
connections from overlapping. A window remains only as a backstop.

Times below are in ms, as p50 / p99. **Each is a single run**, so small differences mean nothing. "Short" is `fabric-rack` with 16 guests a host.

| design, full `fabric-rack` through the uplink | stall | blackout p99 | peer p50 over the warm-up's | drain, s |
| --- | --- | --- | --- | --- |
| 0.4.0's window | 11.0 / 17.5 | | | 19.0 |
| this controller driving a window of unpaced batches (`page_control = "delay-window"`) | 3.2 / 5.5 | 4.6 | 7.4 | 19.0 |
| paced, short scenario | 1.4 / 3.2 | 2.1 | 1.9 | 8.6, which scales to 21.4 |
| no queue at all: short, capped at half the uplink | 0.9 / 2.5 | 1.2 | 1.9 | |

Pacing costs a tenth of the throughput and is the default. The last row shows that the median's rise was not the network's: it stays with empty queues.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| Grow on delivered bytes, not issued ones; accept a foreign queue only after 200 ms at 1/16 of the rate | no flags | 4.1 / 17.5; the rate overshot 30 times | 1.6 / 3.8 |
| Bound the noise by the least recent jitter; burst only rounds of 1 ms | simulated 512 KiB buffer; simulated 1 Gbit/s | p99 125; 3.5 / 7.0 | p99 43; 1.8 / 3.4 |
| Probe every 0.5 ms, not 2.6; batches of 2 ms, not 4; a lost probe is a queue | simulated 512 KiB buffer | p99 43 | p99 17 |
| the last two rows together | short, 512 KiB buffer | 5.1 / 56; 2,824 drops | 2.0 / 7.2; 450 drops |
| Probes every 0.25 ms, batches of 1 ms (rejected) | the same | 2.0 / 7.2 | 1.8 / 6.6, for 8% more CPU |
| Target 75 µs and more headroom, from 150 (the default is between) | the same | 2.0 / 7.2 in 8.6 s | 1.2 / 2.9 in 9.1 s |
| Up to 12 probes in the minimum on a jittery path | fluid model, 3 ms of jitter | 24% of the link | over 70% |
| Probe less at a low rate or on a late loop | `rack-drain` | 27 s, 42 aborts | 17 s, 11 aborts |
| Answer every probe; recover faster beyond the safe rate (channel batching changed too) | `rack-drain` | 17 s, 11 aborts | 15 s, none |
| Cut to the delivered rate when overloaded; a new path waits while another sees a long queue | simulated 8 MiB/s link, two destinations | an attempt aborted | both complete |

## Wrong guesses

- **A late host loop as congestion.** Under a hypervisor's steal it drove the rate to 1 MB/s. Lateness now only widens the window and spaces probes and batches.
  Cores that are short therefore do not slow the page threads, and `rack-drain`'s stall is worse than in 0.4.0.
- **A full window as congestion.** It starved in the same way. A weaker form, in which a full window cancelled the allowance for noise, helped a shallow queue (simulated stall p50
  12.7 to 2.3) until the least jitter and lost probes replaced it. On 94 machines it took 114 s against 75, for the same stall p99 (243 against 248), so it is gone.
  With a quarter of the base round trip as noise, and not half, a run had not ended after 170 s.
- **Twice the jitter as noise.** The sender's own bursts raised the jitter, which excused the queue that they caused: 460 µs of noise on a queue that holds 420.
- **An allowance for long pauses** on jittery paths: 69 s against 75 on 94 machines, with a stall p99 of 307 against 248.
- **One reply for the latest probe.** Two probes in one batch looked like a loss, and ended slow start at a third of loopback's rate.

## Size

The page path had three controllers (window, queue estimator and the sender's bandwidth limiter) with 20 `constexpr` lines. It now has one controller, used for the host and for each
destination, but **37 such lines**, counting the receiver's limiter in both. Channels keep their own window.

## Open

- A simulated buffer of 128 KiB, which is 0.1 ms, overflows before the delay shows: the stall p99 is about 40 ms.
- Beside four loss-based flows the short drain got 3.9 Gbit/s, of a fair share of 5. No deadline raises that rate.
- A source at 140 Mbit/s with 60 ms of jitter fills its 50 ms queue at 6 to 9 MB/s beside its channels, and its longest operation was 2.2 s. Congested channels only keep the controller
  from calling a queue foreign, and do not lower the rate by themselves.
- Pages cannot use an interface of their own.
