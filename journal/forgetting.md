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

A VM with no record gets no answer either. At first that question waited for the record as a transition does, which for an id that
never existed was once a second, without end. Treating the attempt as open would be unsafe after a restore to an empty directory.

## Streams

The first idea was to drop a stream once no port or grant names its peer, since that peer's operations are then all refused. That
is not enough: the guest can name the peer again. The new stream starts at sequence 0, and a late first frame binds the new port.

| option | verdict |
| --- | --- |
| A Bloom filter of gone peers | It saturates, and then needs the directory anyway |
| Keep 1,024 streams. After dropping one, admit a new stream's first frame only once the directory shows that its peer exists | Built first, and removed |
| Let the guest's own naming of a peer be that confirmation | Only API calls name a peer through the directory. A guest's program names it by id |
| A nonce that the peer must echo before its first frame counts | Bounded, and needs no directory. But it adds a round trip and a message that a 0.1.0 peer cannot answer |
| Keep the ids exactly, in a sorted array | Chosen |

The directory check was chosen first because it is bounded, which was the wrong thing to weigh most. It put etcd on the data path: in
`NewPeerNeedsNoDirectory`, a new peer's bind waited for the whole outage, against P5. Its flag also meant nothing to a 0.1.0 host, so a
migration to one silently removed the protection. And the bound saved little, since the directory keeps the same 8 bytes an id.

A million ids take 8 MB. They travel as the records of empty streams toward gone VMs, 4,096 to a pre-copy round. That is 56 bytes an id
where 8 would do, but it is the format that 0.1.0 reads: such a host keeps them as streams, and fences the same frames.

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

In 30% of the swarm's seeds the limits are 0 or 1, and destroyed VMs are retired within 50 ms. The swarm catches the mutation that trusts a
forgotten attempt. The one that trusts a forgotten peer needs a frame that is over a minute late, and has a transcript in
`src/simulator/forgotten_state_test.cc`.
