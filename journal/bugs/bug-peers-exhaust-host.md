# Guests that name many peers end a host

- **Found by** a model-run review of the state that only grows.
- **Symptom.** Four native guests that each allocated and closed a port for ever new ids ended a host that had 10 MiB left.
- **Cause.** Each id gets a stream and a route. A native guest is limited to 8,192, but nothing charged the host's account for them, nor for [the ids of gone peers](../forgetting.md) that replace them.
- **Fix.** A call that names a new peer is charged 2 KiB, and gives `table_full` after a refusal. The array of ids grows only after a charge; until then the VM keeps the streams.
  The ids still last for the life of the VM, since a late frame can arrive at any time.
  A new peer's first frame is charged too, as essential. After a refusal it is dropped, and its sender repeats it (`FirstFrameOfAPeerWaitsForMemoryForItsStream`).
- **Cost.** On a host with under 32 MiB left, a VM with 256 peers can name no further one.
- **Test.** `test_host_survives_guests_that_name_many_peers`, `PeersGrowOnlyWithinTheAccount` and `IdsOfGonePeersGrowOnlyWithinTheAccount`.
