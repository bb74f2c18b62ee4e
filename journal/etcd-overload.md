# Keeping a fleet from overloading etcd

On [254 machines](real-machines.md), creating every VM at once overloaded etcd until the run was stopped, and the start of traffic
saturated it for 10 s. Hosts paced their retries, but not their first attempts.

## Reproducing it on one machine

504 hosts create 19,296 VMs at once, with all three members confined to one core that the hosts also use. Old and new alternated for
the first three runs.

| | creation, s | requests | new connections | watches restarted |
| --- | --- | --- | --- | --- |
| before | unfinished after 36 (three runs) | 12,800 to 26,900 | 20 to 577 | 530 to 2,489 |
| admission and probes | 15.4, 17.5, 34.3 | 6,400, 7,600, 10,700 | 58, 23, 371 | 0, 0, 258 |
| and a longer probe after one that timed out | 14.6, 14.9, 14.9 | 5,700 to 6,300 | 42 to 110 | 0 |

The old hosts had already opened 1,000 to 1,600 connections while they registered, and the new ones 620 to 700. Three loops fed the overload:

- A request that waited 250 ms was copied to the next member, which cost a TLS handshake and a second trip through the log.
- One that waited 3 s was cancelled, though etcd still applied it, and was sent again.
- That timeout also restarted the host's watches, and a restarted watch makes the host read the records of all its VMs.

The changes of the second row went in together and were not measured apart.

**Admission.** A window alone is not enough: 2,160 hosts with four transactions each still queue most of a second, and smaller windows lose
the batching that makes etcd efficient. So a slow answer also pauses the work that nobody waits for. The pause follows from the last latency alone, since a
host has only a few round trips in which to learn. It spares intents, settles and look-ups, because an election looks like one slow answer.

**Slow or dead.** No timeout tells them apart, so the host asks for the member's status, which skips the log. The reply has the Raft term, and a proposal is
rarely lost unless that changes. The first version probed 150 ms after every request and sent 4,704 probes for 5,192 transactions. Waiting for twice the last latency
made that about 1,700. In the 34 s run hosts went from member to member, probably because probes themselves took over 600 ms. The price is that a paused
member now delays a request that is not urgent by about 0.8 s in place of 0.3, and one that answers probes and serves nothing by 5 s. Handoff decisions are copied after 20 ms as before.

**Look-ups.** At the start of traffic every link is in its handshake, so every route looked silent and was looked up, with two requests each. A link that was never
heard now gets 1 s, and routes that are only in doubt queue, 16 at a time, and leave the queue if their host answers. With 504 hosts etcd now serves 2,000 to 3,400 reads of a key while the channels connect. One member still sees an election in that phase in some runs, when the hosts' own handshakes take its core.

## What etcd does during a drain

In `rack-drain` it took 20 CPU seconds, evenly spread at about 1.8 cores, and not mostly in the first second. It was 9,300 requests at 2 ms each over
the three members, nearly six for each migration. The size of a request hardly matters.

| requests | change |
| --- | --- |
| 2 reads a migration, to fill the destination's cache | Removed: RESERVE carries the record, as a hint |
| 1 write a migration to the history | While other attempts run, it waits up to 1 s for the source's next report |
| The usage of 80 hosts, twice a second | A destination's waits up to 250 ms for its next settle |
| 1 settle a migration | Kept. Holding it could save about 800 requests, under 1% of the machine, and would show moved VMs as migrating |

With 4 MiB guests and a link scaled to match, alternating, three runs each:

| | requests | etcd, CPU s | the hosts' gRPC threads, CPU s | stall p99, ms |
| --- | --- | --- | --- | --- |
| before | 9,175 to 9,269 | 21.1, 20.2, 19.6 | 7.9, 7.4, 7.8 | 27.7, 26.3, 29.8 |
| after | 2,951 to 2,992 | 11.4, 11.6, 11.7 | 3.1, 3.3, 3.4 | 20.3, 25.7, 28.4 |
| before, with `GOMAXPROCS=2`, one run | 9,263 | 19.7 | 8.1 | 28.0 |

The stall's gain is within the noise, and the later build also had other changes. The guess that Go's 32 threads wasted etcd's time was wrong. About 2.5 s
of what remains is its idle heartbeats. The hosts' DTLS handshakes with new peers take 9 to 10 CPU seconds.

## Creating VMs through the API

The directory alone wrote 80,000 records in 4 to 6 s, and the API managed 1,000 a second. There were two causes.

- The benchmark had 16 synchronous clients, and looked up the host before each VM, so it measured latency: 8 ms a VM. With 128 clients and no look-up,
  the old hosts created 16,000 VMs in 2.3 to 2.4 s, and the new ones in 2.0 to 2.2.
- A host listed all its VMs four times for each creation, and wrote a report of them, up to 512 KiB, every 20 ms. Admission and look-up now cost the same for any number
  of VMs, and the report's interval grows with it.

| 80,000 VMs on eight hosts, alternating | three runs |
| --- | --- |
| before, 128 clients | unfinished after 32 s, three times |
| after, 128 clients | 8.0, 8.5, 9.6 s |
| after, 16 clients with the look-up, one run | 45.5 s |

At that rate etcd uses 7 cores, the hosts 6 and the clients 4.
