# Forgetting ended attempts, gone peers and destroyed VMs

Three things only grew: a destination's tombstones, a VM's streams toward lost or destroyed peers (each of which also pins a route and
a name), and destroyed VMs' records. A backend that outlived a million guests would have held an estimated 400 MB, and sent it in every
migration. Each exists to answer a packet or a question that may come arbitrarily late, so none can simply expire: P1 to P4 may depend
on no clock. The options below were weighed and not measured.

## Tombstones

Without one, a late RELEASE for a guest that has run gets a REJECT, and the source runs a second copy. Late copies of RESERVE, FINAL,
RELEASE and CONFIRM would run an empty one.

| option | verdict |
| --- | --- |
| Drop it once the record is settled | Unsafe. A source that is cut off from the directory still repeats RELEASE |
| A nonce in ACCEPT that every later message repeats | Safe, but changes every handoff message, and hosts of two versions could not migrate |
| Keep 16,384. Forget only attempts that the directory shows as ended, and from then on ask it about any unknown attempt | Chosen |

The question goes through the consensus log, since a stale read could show a forgotten attempt as open. An ended attempt gets no
answer, because its source can read the result itself. The cost is one request per reservation, before pre-copy, on a host that has
received more than 16,384 VMs since it started.

## Streams

The first idea was to drop a stream once no port or grant names its peer, since that peer's operations are then all refused. That
is not enough: the guest can name the peer again. The new stream starts at sequence 0, and a late first frame binds the new port.

Keeping only the ids costs 8 bytes a peer, without bound. A Bloom filter saturates, and then needs the directory anyway. So a VM keeps
1,024 such streams, plus those that a port names. Once it has dropped one, a flag that migrates with it makes each stream with no history
drop frames until the directory has shown that its peer exists. That is checked per stream and not per route: a route on the VM's next
host may have been confirmed before the peer was destroyed.

The price, for such a VM only, is that the first operation from a new peer waits for one request, or for the end of an outage of the
directory. Naming a new peer through the API needs the directory in any case.

## Records

| option | verdict |
| --- | --- |
| Delete old ones, and treat a missing record as gone | Unsafe. After a restore, the records of running VMs are missing too, and a sealed source would free the only copy |
| The same, once it has been missing for a minute | Makes P4 depend on a clock |
| Delete old ones, and conclude nothing | A peer that was cut off waits for ever, and a late copy of the creation revives the record |
| Ids that rise, and a watermark | Bounded, but the API lets clients choose ids |
| Replace old ones with their ids in packed shards | Chosen |

So this one is not bounded: refusing every id that a client has used takes 8 bytes an id. That replaces a key and a value of about 130
bytes with etcd's index entry, and `vm list` no longer reads them. Once a shard exists, a creation takes a second round trip, to learn
the shard's revision.

## Checks

In 30% of the swarm's seeds the limits are 0 or 1, and destroyed VMs are retired within 50 ms. Only 15 frames in 20,000 seeds then met an unconfirmed
stream, because its guests have few peers. With `assumes_forgotten_streams` in some seeds, 132,877 did in 100,000. The swarm catches the mutation that trusts a
forgotten attempt. The one that trusts a forgotten peer needs a frame that is over a minute late, and has a transcript in
`src/simulator/forgotten_state_test.cc`.
