# Large calls of many clients never complete on a full host

- **Found by** an independent, model-run test of [the input throttle](bug-call-burst-aborts-host.md).
- **Symptom.** On a host with 64 MiB left, 64 clients that each wrote 1 MiB three times completed 0 of 192 calls in 40 s. Most `vm show` commands failed with `GOAWAY received`.
- **Cause.** gRPC's trace showed its quota of about 6 MiB exhausted throughout, so it cancelled incomplete requests and closed idle connections, among them an operator's new one.
  - The throttle reads the sockets in turn, a few KiB each, so all requests grew together and none was complete before the quota cancelled it.
  - The quota also counts each connection's buffers, which left little of it for requests.
- **Fix.** A connection that has received 32 KiB beyond its complete requests waits in `LargeRequestQueue` for a slot. There is one for each 8 MiB that buffers may take, and at least two.
  While others wait, a connection loses its slot after 200 ms without input or after 1 s, and queues again. The quota has 128 KiB more for each connection.

  | option | result |
  | --- | --- |
  | Any complete request frees the slot, and a slower one than 200 ms goes on without it | Still 0 calls. A waiting client probes its host on the same connection, so each turn ended after about 130 KiB. Clients that were short of CPU all went on together |
  | The same, with the larger quota | 0 to 20 calls in 25 s |
- **Cost.** On a short host, small calls wait behind a large request of their own connection, and each stalled large request can delay the others by up to 1 s.
  Every request takes one lock more. A host with less than 2 GiB for buffers makes an `fstat` for each API connection every 100 ms while it has calls.
- **Test.** `test_concurrent_large_calls.py`: 11 of 64 calls succeeded before, and all after. `LargeRequestQueueTest` covers probes and timeouts.
