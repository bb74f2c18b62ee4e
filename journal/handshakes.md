# The handshakes at the start of a drain

## Problem

`rack-drain` opens about 3,000 sessions: 1,600 between sources and destinations, 780 among destinations, 520 to backends and 80 for pages. Each
pair of hosts meets once, so resumption and caches of peers have nothing to reuse. A profile of all cores, in 20 ms steps, showed two waves:

| from the drain's start | handshake threads | what they do |
| --- | --- | --- |
| 40 to 100 ms | 6 to 9 cores, beside 3 to 5 for etcd and its clients | Each source opens three sessions to its destination |
| 0.15 to 1.5 s | 11 to 13 cores at first, with none idle | The peers' hosts and the destinations meet |

Host loops then waited 10 to 15 ms for a core. Each host is its own scheduler group, so a low priority orders a host's threads and does
not make them yield to another host's loop. [Scheduling](scheduling.md#handshakes) has the earlier attempts.

Figures are in ms, from a shared virtual machine with 32 cores, one run each unless more are listed. Differences below a quarter are noise.

## When they run

I took the second wave for the introductions. With 60 ms between them it was as high as before: the second round's tables name every peer
host, and the destination connected to all of them at once. The introductions had never set the pace of a host's first VM.

On a rack with 4 MiB guests that drains in 5 s:

| option | stall p99 | handshake cores at the peak | kept |
| --- | --- | --- | --- |
| None | 36 | 13 | |
| 60 ms between introductions | 131, 154 | 11 | no |
| The tables wait for the introductions | 56, 61 | 5.6 | a switch |
| And introductions at most a quarter of the time | 73, 63 | 5.2 | no |
| The tables wait, and **the VMs that were copied meanwhile cut at intervals**; a 10 s drain | 28 | 5.1 | a switch |

Every delay alone made it worse. The link went on copying, and when the introductions ended, those VMs cut at three to four times the usual
rate, each with handshakes between two destinations. With the intervals the rate is at most 1.3 times the usual, and the stall's 97th
percentile is 21 to 27 in every fifth of the drain. The intervals need a bandwidth limit, from which they know how long the link stays busy.
In the simulator, with guests that dirty up to 2 MiB/s and round trips of up to 30 ms, drain time and bytes sent changed by under 1%.

On a quiet machine, five alternating pairs of the real `rack-drain` compared none of this entry's changes with all of them:

| | without | with |
| --- | --- | --- |
| stall p99 | 21.8, 21.7, 23.7, 22.2, 21.1 | 19.9, 19.9, 38.0, 20.7, 21.6 |
| longest operation | 40, 35, 61, 44, 33 | 57, 51, 63, 43, 49 |
| drain, s | 10.2 to 10.4 | 10.2 to 10.5 |

The stall gained 5%, and the longest operation lost more. My guess is that the mesh of sessions stays incomplete for 5 s and not 1.5, so
that more operations wait for a handshake. The runs that were to show it fell on a machine whose outer host withheld its cores, and say
nothing. So the two rows marked "a switch" are `spreads_handshakes`, which was off until [the pauses](#pauses-between-introductions), and the cheaper handshakes were not timed alone in a drain.

The first wave is a burst of about 0.7 CPU-seconds in 60 ms on 10 spare cores. Attempts 30 ms apart gave longest operations of 31 and 48 in the
first 100 ms, against 48 and 62; opening page connections with the first batch only moved the burst to the next 100 ms. Neither was kept.

## What one costs

| | both ends, CPU time |
| --- | --- |
| Two signatures, four verifications and four X25519 operations, by `openssl speed` | 0.55 |
| In a drain, inside OpenSSL | 2.8 |
| In a drain, the whole thread; a quarter of it is the kernel, for nine wake-ups | 3.8 to 4.6 |

The profile is flat, since each flight starts with cold caches. Spreading the handshakes out makes each one dearer.

| option | result | kept |
| --- | --- | --- |
| **A provider that hides the ciphers and decoders that TLS does not use** | The decoder's set-up fell from 22% of a handshake to 13%. `transport_benchmark sessions`: 2.5 and 1.5, against 2.7 and 2.5 | yes |
| **A handshake with itself at start** | A process's first session: 5.4 and 3.3, against 5.2 and 4.7, which is within the noise. It also reports a key that DTLS cannot use | yes |
| A 100 us scheduler slice for background threads | Stall p99 56 against 37 | no |
| No CA certificate in the chain | Already so | |
| No cookie; resumption for page connections | Not built. The cookie's HMAC is 1% and two of the nine wake-ups, and protects the port. Page connections are 3% of the sessions | no |

## The storm's bystanders

Scheduler traces of `backend-storm`'s backend loop, three runs, for the 300 ms before the storm and the 300 ms of it:

| | before | during |
| --- | --- | --- |
| CPU time | 175 to 187 | 224 to 232 |
| of that, PREPAREs, markers and route changes, in one profile | 0 | 2 |
| its handshake thread | 0 | 7 to 8 |
| waits for a core above 0.3 ms: number, and sum | 0 | 9 to 14, and 4 to 7 |
| of that, behind page threads | 0 | 0 to 2 |
| longest time without a sleep | 0.6 to 1.2 | 5 to 15 |

I expected page threads or markers, and it is neither. The guest's probes add 6 ms, and the rest is the same work running a fifth to a half
slower while 20 cores are busy in place of 9; etcd takes 4.5 of them. That takes the loop from 60% to 77% busy.
`backend-storm-floor` runs the same migrations beside a backend that has no part in them.

| option, six runs each | median of the bystander p99 over its baseline | kept |
| --- | --- | --- |
| None | 1.9× | |
| A batch interval that ignores the wait for a core | 1.9× | no |
| The benchmark does not read the hosts' `smaps` | 2.2× | no |
| Guests with no resident pages, two runs | 1.7×, 1.9× | |

On a quiet machine, ten runs of each had medians of 1.4× for `backend-storm` (1.2 to 1.5) and 1.5× for the floor (1.2 to 6.6), and longest
bystanders of 3.4 and 2.7 ms. So the storm's ratio is that of a backend which only shares the machine with it.

`backend-storm-50000` had 1.6× (1.4 to 2.9) and a longest bystander of 5.5 ms (3.7 to 8.2). Its longest operation before any migration was
already 5.8 to 6.6 ms in those runs.

## Pauses between introductions

A later trace of each flush and each session showed that 14 and 15 of the 32 worst stalls of two runs fell in the first 1.1 s, while handshakes took seven cores. One
introduction at a time is still forty at once in a rack. It also showed an operation of 58 ms between two siblings that had cut 7 ms apart, onto
destinations that had no session yet.

| option | result | kept |
| --- | --- | --- |
| **After each introduction, pause for as long as it took**, at most a hundredth of the copy time that is queued; with `spreads_handshakes` | 1,500 handshakes a second at the peak against 2,200. The first cuts come at about 0.8 s and not 0.3, and the drain is no longer | yes, and the switch is now on |
| **A host with a leaving VM relays an introduction to its own destination** | The 780 sessions among destinations open with the others. Not timed alone; the later traces that I read had no handshake in their longest operations | yes |
| A pre-shared key from the source, or from static keys | Not built. The source could then speak for either host, and the second is no construction of the library | no |

Three alternating runs on a quiet Zen 3, with every other change on:

| | switch off | on |
| --- | --- | --- |
| stall p99 | 18.7, 15.9, 15.1 | 14.3, 15.5, 15.2 |
| worst stall | 29, 26, 19 | 18, 18, 17 |
| stall p99 of the cuts before 1.6 s | 23.8, 19.5, 17.0 | 17.4, 17.0, 15.7 |
| of the later ones | 15.2, 12.2, 12.3 | 14.0, 14.9, 15.2 |

So it moves load from the start to the next seconds, and gains more in the worst stalls than in the p99.

I hoped for one large cost inside OpenSSL, and there is none. Of a handshake thread's time, parsing the certificate is 18%, verifying it 12%, the
handshake's own signatures and key generation 14%, the kernel 14%, and the cookie 2%.

| not kept | result |
| --- | --- |
| Hide the key types that TLS does not use from the decoder's set-up | `transport_benchmark sessions` on one core, five alternating runs: 1.8 to 2.2 ms against 1.9 to 2.3 |
| Hold the intents of queued attempts for up to 60 ms, so that they share an etcd request | etcd and its clients took 2.2 CPU-seconds in the first 0.75 s against 2.1, one run each. I had it in for a while without measuring it, and the Zen 3 runs above include it |

The longest operation of a drain is now in its first 0.35 s, before any cut. Handshakes rise to five cores there and etcd to three, and a source's loop
can wait behind several handshake threads that Linux has woken on one core.
