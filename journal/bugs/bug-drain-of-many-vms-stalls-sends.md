# A drain of 16,000 VMs stalled sends to them

Found by an independent, model-run test of the operator's tools.

**How it showed.** The drain took 70 to 90% of the host's loop, also while it was paused or had no destination, and sends waited over 200 ms.

**Cause.** A draining host ignored the limit on how often it updates, and polled every 50 ms. Each update listed the VMs five times, copied and sorted their specs, and looked for a destination for each blocked one.

**Fix.** Updates are 10 µs apart for each VM above 512. One lists the VMs once, and again only after it has changed an attempt.
A first fix also limited each update to a window of the queue, and was undone: a VM behind thousands of blocked ones never moved, since the answer to its probe expired before its next turn.

**Cost.** A host with 16,000 VMs refills its slots about six times a second. One update still visits every VM.

**Test.** `DrainListsItsVmsLessOftenTheMoreItHas` in `src/core/drain/agent/large_host_test.cc`.
