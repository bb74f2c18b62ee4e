# A guest that is throttled for a slow move waits long

- **Found by** an independent, model-run test of native guests. It is open.
- **Symptom.** At 2 MiB/s, a native guest whose loop stored to 256 pages took over 1 s for each iteration. In the simulator, an API guest's write of 256 KiB waits 245 ms.
- **Cause.** Pre-copy ends only if the guest dirties less than the link copies, and the throttle starts at half of that. A step that dirties 1 MiB then takes 1 s, and would take 0.5 s at the link's whole rate.
- **Fix.** None. Without a throttle the guest would be paused while its whole working set is copied, which is at least as long and holds its peers too. Only post-copy avoids that, and it loses the guest when the source dies.
  The hosts acknowledge the peers' sends meanwhile. `longest_throttle_us` reports the longest single wait.
- **Test.** `SlowLinkThrottleTest.GuestWaitsLongerThanTheBound`, which is expected to fail.
