# Late copies of operator commands

## The problem

A client sends a command to a further host every 250 ms while the first is slow. A host that is paused or cut off from etcd
goes on with its copy after the client has its answer, and after the operator's next command. The history check first showed it as
[a pause that outlived its resume](counterexamples.md#a-pause-that-outlives-its-resume).

Version 0.3.0 kept the last 32 request ids in each drain's record. Tests written against that code showed what it left:

| late copy of | effect | test |
| --- | --- | --- |
| `host cordon`, `host uncordon` | Undoes the opposite command | unit, and the CLI with a paused host |
| `drain` | Restarts a cancelled drain, and cordons again | unit, and the CLI |
| An update that matched no drain | Cancels the next drain | unit |
| A pause of 130 hosts | Pauses them again, since only the last transaction compared the ids | unit |
| A cordon that was refused with `NOT_FOUND` | Takes effect once the missing host registers | unit |
| `host fence` | **Fences the next incarnation** if that is silent for 2 s, which loses its VMs | the CLI |

The swarm had sent each command once. With up to three copies of each, seed 4 failed. The fence was the worst case and the last one
found: it looked idempotent because a fence is permanent, but the request named a host and not an incarnation.

## Options

These were weighed, and only the first and the last were built.

| option | verdict |
| --- | --- |
| Ids in the records that a command changes | 0.3.0. A command that changes nothing has no record, and any list of ids overflows during a long enough pause |
| A deadline in the request | Needs the client's and the host's clocks to agree, and a host can pause between the check and its write |
| Do not hedge the write | A paused host then costs the whole timeout, and leaves an unknown result, after which the operator's own repeat has the same hazard |
| A condition on one fleet-wide revision, which the client reads first | Safe, and needs no ids. But a copy that fails the condition cannot tell its twin from another command, so the client applies the command again: a cancel then reports that no drain matched, and a hedge that overtakes a slow success never ends. All commands would also conflict, so that cordons starve a large drain |
| One key for each command, kept for good | Exact, and grows without bound |
| **One key for each command, in a bounded log whose position the client reads first** | Chosen |

## The design

The last transaction of a command writes its result under its id, and every transaction requires that this key is missing. Empty
changes and refusals are recorded too. Different commands use different keys, so they conflict only when a segment fills, once in 128.

Deleting old records would let a very late copy run again. The client therefore first reads the current segment, and a host refuses a
request without a record if that segment is gone. The bound is a count of commands, and passing it costs an unknown result, never a wrong one.

Two drafts failed on paper. Storing a record in the segment that the client named lets a client that reuses one number fill that segment
without bound, so records go to the current segment and a host looks in all 32. Numbering segments by etcd's revision makes the log
shrink to a command or two in a busy fleet, which would have left 0.3.0's clients, which send only an id, with less than they had.

Callers inside one process (the scenario runner, a host's drain on SIGTERM) have one copy, and get an id from `RunCommand`. That
replaced the state that an update kept in order to report its drains after a lost reply.

## Commands that cross

The history check then found `drain H` and `host uncordon H` both succeeding, with H left in a drain whose record was closed, so that no pause or
cancel could stop it. It needed no fault: 21 of 320 such races ended inconsistent, and 41 of 437 in 0.3.0. A command's reads are not of one revision,
and it compared only the keys that it wrote.

| option | result |
| --- | --- |
| One revision that every change of a drain writes and compares | Not built. Cordons elsewhere in the fleet would starve a large drain |
| Read the hosts before the drains, in every command | Two concurrent drains then took the same destinations: the second saw the first's id, but not its plans |
| **Also compare what the decision rests on, and order the reads for each command** | 0 of 254 races. Closing a member writes its directive, and a start completes any interrupted start of its hosts |

`concurrent_command_test.cc` runs one command between each two transactions of another. Four of its first six cases failed before the change.
A command of more than about 120 records is still not atomic: another can see, and act on, a part of it. [Its errors say so](bugs/bug-partial-command-refused.md).

## The other changes

| command | finding |
| --- | --- |
| `migrate` | It goes to one host. But after a broken connection it reported "did not move" if the source was idle or had no route, although the source could still hold the request. That is now an unknown result. `max_epoch` stops a request that was delayed while the VM left and returned |
| `vm destroy` | It names an id, so a late copy can only destroy the same VM. A refusal that follows an unanswered copy is now an unknown result |
| `vm create` | One copy, and a destroyed id is never reused. No change |
| `guest` | Already exactly once, by client id and sequence |

These do not use the log, since their effect is a host's action and not one transaction.

## Cost

One more call, three reads, and a write for a command that changes nothing. On a local cluster of 32 hosts, in three alternating runs:

| | 0.3.0 | command log |
| --- | --- | --- |
| `host cordon` or `uncordon`, median of 40 | 62, 65, 64 ms | 73, 77, 81 ms |
| 320 of them, 32 at a time | 0.92, 1.02, 1.06 s | 1.19, 1.16, 1.15 s |

## Commands with an unknown result

Such a command could take effect after a later one, until [each carried its revision](bugs/bug-late-uncordon.md).
