# A throttled guest's quota could underflow

**Found by** a model's reading of the code.

**How it showed.** It was never seen. The guest would run unthrottled for 1 ms, and be crashed for bypassing its limit.

**Cause.** The runner checked the quota and then decremented it, and the daemon may set it to 0 in between.

**Fix.** The runner uses a compare-and-swap.

**Cost.** None.

**Test.** None shows it: the window is two instructions in the runner's signal handler.
