# Listening ports, and reports of changed ports

A backend had to know each peer's name in advance, and nothing told it of a bind, a close or a lost peer. `block-verifier` hung without a word when its backend died.

## The connection

Only the chosen options were built. The others lost on the arguments below, and have no figures.

| option | why it lost or won |
| --- | --- |
| A store in the directory, as xenstore is | A write to etcd for each of 5,000 channels, and no channel opens while etcd is down |
| A new operation, whose result names a new port | It needs a feature bit and a rule for 0.6.0 hosts, and the binder cannot notify until the result has come |
| A bind allocates the listener's new port at once | Peers would decide a guest's port numbers, which programs agree on in advance. A stale close could hit a stranger's port |
| **A plain bind to a listening port, and a backlog apart from the port table** | No change between hosts. The binder goes on naming the listener, and the receiver finds the port by sender and generation |

The stream already applies a bind once, so repeats need no new rule. A listening guest has ABI version 2, which a 0.6.0 host refuses, so no feature bit is needed either.
The backlog is at most 24 KiB, and travels in FINAL alone.

Two things looked natural and would lose an acknowledged bind. During a handoff both copies apply a late frame, and the destination acknowledges it, so both must reach the same result.
The backlog therefore neither drops a lost peer's connections, which the two hosts learn of at different times, nor asks the host's memory account.

## The peer's name

A name in the bind would change the wire format. A synchronous look-up, like `cutover_find_vm`, would hold all of a backend's calls while etcd is down. So an accept
returns "would block" while the daemon looks the name up, and the listener becomes pending again. That debt does not migrate: an arriving VM's listeners with a backlog are pending.

## Changes

Setting the pending bit, as a binder's own bind does, would cost a synchronous query after every notification, and give relinked programs interrupts that they do not expect.
Changed ports are a set of their own, which coalesces and so is bounded by the port table. A close can overtake its bind's result, and a native guest learns the port's number only from that result, so it is reported again then.

A crashed backend kept its ports, so its guests would still have hung. Closing every ended guest's ports would break what 0.6.0 documents, so only a guest that has listened or connected loses them.

The swarm's connecting guests keep their beliefs in guest memory, and learn only from events. It catches both mutations, a FINAL without the backlog and one without the changed ports, within about 3 s.

## Where the time goes

`tools/backend_benchmark.py --pause-ms 0 --sqlite-guests 0`: 200 guests keep one 4 KiB request in flight on each of 5,000 channels. Eight hosts and all guests share 12 Xeon cores. One run, with the `dev` preset.

| | |
| --- | --- |
| Rate | 163,000 requests a second. Five other runs had 112,000 to 157,000 |
| Limit | 950,000: `openssl speed` encrypts 3.9 GB/s on one core, from its cache |
| A request | 31 ms by Little's law, nearly all of it in the queue of 5,000. The longest took 76 ms |
| The backend | Runs 55% of the time, 3.4 µs a request: AES 49%, kernel and unnamed 13%, queuing calls 10%, reading the slot 4%. Finding the pending port is below 1% |
| Its host's loop | Runs 79% and waits for a core 17%: 4.8 µs a request, with a flat profile after `memmove` (16%) |

The loop is the limit. With a depth of 1 on each channel, a request has its own slot write and notification in each direction, and each of those has a completion.

| change | before | after |
| --- | --- | --- |
| 32 accepts and 32 changes for each 256 requests, not one: until 5,000 channels are open, saturated | 11.4, 10.0 s | 3.6, 3.6 s |
| The same: until a lost host's 57 guests are freed | 3.4, 2.7 s | 0.43, 0.42 s |

The pending set has a second level, so a take reads at most 35 words, not 2,048. I did not measure that by itself.

Ports take turns, not guests. A guest with one channel gets a 5,000th of a saturated backend, and SQLite then commits under 10 transactions a second.

### Beside other work

With the default load, SQLite was at first four times slower than on free cores. I blamed the scheduler's autogroups, but raising their weight changed nothing. A trace showed the backend's host
loop in `SCHED_BATCH`, waiting for the 4 ms tick behind compilers: it ran 19% of the time and waited 60%. A long batch interval ends the loop's preemption ([batching](batching.md)), and the resulting wait keeps the interval long.

| the loop | beside compilers: transactions a second; median of the longest requests | on free cores |
| --- | --- | --- |
| As it is | 423; 18.7 ms | 1,652 and 1,667; 2.2 and 2.1 ms |
| Always preempting (`is_prompt = true` in `HostLoop::UpdatePromptness`) | 966 and 1,288; 4.4 and 3.4 ms | 1,477; 2.0 ms |

That rule was chosen for many hosts on few cores, which I did not measure again, so this change is not made here.
