# A command for hundreds of hosts is one transaction

## The problem

etcd limits a transaction to 128 operations, so a command for over about 120 hosts was written in parts. A `drain` of 200 hosts once stopped with 77 of them started.

## Options

| option | verdict |
| --- | --- |
| Record the command's writes, and let any host complete them | Not built. Hosts of 0.6.0 would neither complete it nor wait for it, and its parts would still be visible |
| Hosts watch the drain's record | Not built. A host of 0.6.0 watches only its directive |
| Raise `--max-txn-ops` | Every deployment would have to |
| **Nested transactions, and a compare of a range** | Chosen |

etcd's limit holds for the sum of the lists along one path of a tree of transactions, so three levels of 20 hold 8,000 puts in one revision. Compares do not multiply that way, since a conjunction is one path.
So the conditions are first checked in transactions of their own, and the write requires that no key in their range has a later revision. The range includes other hosts' directives, but only for one round trip,
and such a conflict repeats the check and not the plan.

A first draft took the revision from before the command's reads, with no check. A lagging member could then have served an older directive unnoticed.

A range's compare misses a deletion. Commands delete only drains that are closed, and closing one writes its members' directives.

## The limit

A request holds 1 MiB. A larger command is still written in parts, with the errors that say so.

## Reads

A status read each VM's record through the consensus log, where every member executes it and delays all writes. A snapshot now makes one such read, and accepts a plain one from a member that has reached that revision.
