# Backlogs on a link with capacity to spare

## Problem

After [the scaled stream window](incast.md#a-streams-standing-backlog), two paths still kept a backend's stream backlogged for seconds: one whose round trip
rises for reasons other than the link's traffic, and a shallow queue with jitter.

In the simulator, one host sends Poisson writes of up to 4 KiB at 11 MB/s for 18 s, on four streams, of which the hottest has half. A wandering round trip takes a new random value
every 100 to 400 ms, by a step or a linear ramp. Pauses of the host or the network last 100 to 400 ms, about every 2 s. Cells are the longest operation in ms: the median of 11 seeds, and the worst.
The constants were chosen on other seeds. "Before" is the final code with every change switched off. `backlog_test.cc` has short forms of both cases.

## Whose queue it is

The path carries at least what the link has long delivered. So only bytes beyond that **sustained rate** can have built a queue, and `QueueDetector` counts a rise only if they explain three quarters
of it, or if it has continued for 1.5 s with no fall. A reduction also leaves seven eighths of the sustained rate.

| round trip, ms | before | **after** | without the attribution | without the floor |
| --- | --- | --- | --- | --- |
| Steps between 10 and 150, jitter of 2 | 944 (3,110) | 173 (180) | 267 (448) | 173 (180) |
| Ramps between 10 and 150, jitter of 2 | 2,223 (4,756) | 174 (231) | 745 (2,456) | 174 (557) |
| The same from 200 ms after the traffic's start | 3,794 (6,437) | 244 (1,155) | 1,302 (4,550) | 415 (1,650) |
| The same at 8 MB/s, with pauses | 3,057 (4,497) | 763 (1,254) | 1,159 (1,425) | 765 (2,571) |
| Steps between 10 and 210, 2.2 MB/s | 660 (1,426) | 244 (254) | 305 (649) | 244 (254) |
| Ramps between 10 and 410, 2.2 MB/s | 6,302 (12,632) | 435 (1,930) | 8,340 (12,900) | 435 (8,544) |

The medians are now the path's own longest round trip plus the packet pacer's interval. Wrong reductions remain in single seeds, where the ramps rise for 1.5 s or the sustained rate is not yet known.

The price is paid under real overload behind a deep queue, with no rise of the traffic: it is noticed after 1.5 s. Here 40 streams share the link with a light one, whose longest operation follows the semicolon.

| overload | before | **after** | without draining a standing queue |
| --- | --- | --- | --- |
| 1.5 times the link for 0.5 s, queue of 100 KB | 555 (585); 69 | 564 (623); 87 | 564 (623); 87 |
| The same with 3 MB, toward 8 hosts | 429 (478); 124 | 390 (423); 92 | 390 (423); 92 |
| 1.07 times the link for 4 s, 100 MB, 8 hosts | 597 (833); 170 | 375 (605); 160 | 379 (588); 170 |
| The link falls from 25 to 8 MB/s under 11 for 2 s, 100 MB, 8 hosts | 1,270 (1,530); 251 | 770 (2,130); 651 | 764 (2,082); 651 |
| The same for 10 s; the light stream's 80th percentile | 6,744 (8,576); 185 | 5,382 (8,662); 308 | 5,030 (8,214); 381 |
| The same toward one host | 7,338 (7,537); 90 | 6,619 (6,689); 218 | 6,672 (6,797); 418 |

I chose this side because an overload breaks the bound for some stream whatever the window does, and a wrong reduction breaks it with no fault.

| not kept | result |
| --- | --- |
| No reduction for a queue at all | The best on every wandering path. The light stream waited 402 ms in place of 113 behind 3 MB, and nothing but the logs bounds the queue |
| Count a rise if the bytes in flight exceed the sustained rate times the round trip | 1,111 ms on the ramps: a ramp raises the bytes in flight before a pong shows it |
| Measure the sustained rate over ping times, which a ramp does not disturb | It then never follows a fall of the capacity behind a deep queue |
| A token bucket at the sustained rate that bypasses the window | Up to 200 ms better in two wandering rows, and 170 to 240 worse for the light stream after a long fall. It is a second controller |

## A shallow queue

I had suspected the unpaced bursts. A trace of each round showed four more faults:

- A burst of the whole log alternates with a quiet round that repairs it, so two **consecutive** rounds of heavy loss never came, and no limit was set.
- A round that contained a **partition** raised the estimate of random loss to 79%, which then hid the real loss.
- A pong that was overtaken and then waited out its own **host's pause** counted as reordering. That doubled the reorder window, which removes the limit.
- The limit grew to three times what the stream **used**, so that it paced nothing, and then fell to a ninth. One stream with many notifications stayed in that cycle, and the test has that case.

| round trip of 20 ms with pauses; rate and queue | before | **after** | unpaced | consecutive rounds | partition as loss | pause as reordering | growth while unused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 MB/s, 200 KB, jitter of 10, 1% loss | 3,350 (4,840) | 837 (918) | 1,329 (2,636) | 837 (918) | 838 (1,209) | 971 (2,124) | 829 (1,425) |
| The same at 25 MB/s | 2,680 (4,375) | 703 (876) | 786 (1,291) | 703 (876) | 720 (1,024) | 701 (803) | 744 (861) |
| The same with 3 MB, as a reference | 663 (729) | 623 (685) | 628 (709) | 623 (685) | 592 (696) | 621 (651) | 630 (713) |
| One stream, 25 MB/s, 300 KB | 1,145 (1,985) | 497 (542) | 523 (580) | 1,035 (1,985) | 505 (542) | 497 (542) | 497 (535) |
| One stream, 25 MB/s, 200 KB, jitter of 5 | 4,876 (6,669) | 568 (637) | 1,513 (2,916) | 671 (892) | 732 (883) | 1,073 (2,435) | 569 (615) |

The pause itself is up to 400 ms of each cell. Pacing at once the limit per round trip, in place of 1.25 times, and learning random loss only under a limit changed nothing beyond the seeds' spread.

Pacing had a side effect: it kept a tail-drop queue full at a loss just below "heavy", and a migration's state chunks were dropped three times in a row. A detected queue that loses bytes is now drained.

## Not fixed

- When 30 to 60 ms of jitter appears at once on a link that is 80% full, about one seed in ten has an operation of 340 to 810 ms, before and after. The one that I traced was in the first second, before the reorder window was known.
- A stream still carries at most its log of 1 MiB per round trip.
