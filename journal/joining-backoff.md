# How 10,000 hosts join a generation

## The problem

A host that waits for a voucher polls with a write. While it saw others being answered, it polled once a second. 10,000 hosts then offered nearly the 12,500 writes a second that the simulated etcd takes,
and the vouchers' answers and the registrations had to compete with them. In version 0.6.0, 663 hosts had registered after 10 virtual seconds, and the fleet did not start.

## Options

| option | verdict |
| --- | --- |
| Poll with a plain read | Not built. The poll's revision is also the evidence of lost writes, which a read outside the log is not |
| Double the interval while others are answered | Chosen: from 1 s to 8 s, each drawn from half to one and a half times that |

A watch delivers the answer, so the interval delays no host that is answered. It delays only the notice that the vouchers have died, by up to 12 s after a wait that long.

## Result

`cutover simulate` of 250 racks of 40 hosts, one run: 1,000 hosts had registered after 6.5 virtual seconds, and all after 12.7, at about 1,450 a second.
The first seconds were not examined. Until a host has seen an answer to another, it still polls every 250 ms.
