# A burst of small calls ends a host that is short of memory

- **Found by** CI, as a hang in `test_full_host_limits.py`: a `cutover guest` did not end within 90 s. It repeated in 3 of about 25 runs on a loaded machine.
- **Symptom.** The host had died, with nothing in its log, and its clients waited for it as they should. The test checked the process only after them. A paused host with 30 MiB left, sent 8,000 empty calls, died each time.
- **Cause.** gRPC 1.51 allocates 11 KiB for each call as it parses its header of 15 to 80 bytes, and aborts if `malloc` fails. The server takes calls from it one at a time, and only then charges or refuses them.
  When the server's thread fell behind, gRPC parsed all that the sockets held. Three lesser causes:
  - A call was charged 8 KiB, and takes 16.
  - Any number of small calls other than guest calls counted as essential, and so took the host to its last 8 MiB.
  - A refused call stays in memory until its status is sent, which a client that does not read prevents.
- **Fix.** `InputThrottle` lets gRPC read one window from all API connections together: 1/16,384 of the available memory, and at least 4 KiB. Further reads fail with `EAGAIN` until the server has seen every call.
  Setting `SO_RCVLOWAT` then makes epoll report the socket again. A call is charged 16 KiB, and 384 small calls of each kind are essential; with only the 192 of the guaranteed 3 MiB, a full host refused some of 300 clients. A short host resets a connection whose send buffer cannot take a refusal.

  | option | result |
  | --- | --- |
  | `MAX_CONCURRENT_STREAMS` | It bounds one connection, and a call would queue behind waiting ones instead of being refused. Not built |
  | Reset a connection whose input might not fit | A large request looks the same, and would never complete. Not built |
  | A window of 16 KiB | The host still died. Another thread may be parsing while the server finds no call, so three windows were in progress |
  | 1/4,096 of the available memory | Crafted headers ended a full host in one run of about ten |
- **Cost.** Each read of an API connection takes an `fstat` and three locks more, and each full window a pass through the server's queue: every 4 KiB on a full host, and every 640 KiB with 10 GiB free.
  In one run on a loaded machine, with a window of 6 KiB, a host received requests of 1 MiB at 118 MiB/s instead of 193.
- **Not covered.** gRPC parses a TLS record at once. One with 1,085 crafted headers took 17 MiB, which a full host survives, and a host that had 16 MiB left did not.
  [Streams are therefore admitted singly](bug-call-headers-abort-host.md).
- **Test.** `test_call_bursts.py`, `InputThrottleTest` and `ManySmallCommandsAreNotEssential`.
