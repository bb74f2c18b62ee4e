# On a short host, one stalled peer holds all calls of a native guest

- **Found by** reading the code, and then reproduced.
- **Symptom.** A guest wrote to two peers, and one peer's host was paused. With 18 MiB left on the guest's host, the other peer got no write until the pause ended.
- **Cause.** A native guest's calls share one queue. Its SDK leaves at most 512 KiB unfinished toward a peer, so that no send log fills. But a host with less than 48 MiB left lets a log grow only to 16 KiB,
  and the next call, which the SDK had already accepted, then held the queue.
- **Still open.** No call is lost, and the queue moves again when the peer answers or the guest migrates.

  | option | result |
  | --- | --- |
  | Let each native guest's logs take 8 MiB, until about 16 MiB are left | Built and undone. An independent, model-run test filled a host that way with ten guests and one paused peer host. Too little was left to export the logs, so the host could not be drained, which is worse |
  | Fail the call | Later calls to that peer would overtake it. Not built |
  | Set the call aside | That takes the same memory as the log. Not built |
  | Have the SDK return `CUTOVER_WOULD_BLOCK` sooner | Existing images cannot, and a program that relies on 512 KiB would fail where it now waits. Not built |
- **Test.** `test_native_memory_shortage.py`, expected to fail.
