# A capped drain never moved a VM with many writing peers

- **Found by** an independent, model-run test of the pre-copy's fixes.
- **Symptom.** Under `--bandwidth 1MiB/s`, every attempt ended for a VM whose 40 peers each wrote 80 KiB/s. 0.5.0 moved it.
- **Cause.** The [throttle of peers](bug-peer-writes-grow-final.md) judged rounds of whole pages, which the cap slows. Forwarded writes would have
  kept up, but forwarding stopped as soon as it made progress.
- **Fix.** Once rounds of pages have not kept up, writes stay forwarded, and only such rounds can slow the peers. The least rate is 24 KiB/s, at which
  a page's write still waits under 200 ms.
- **Cost.** Forwarded writes are not capped by `--bandwidth`.
- **Test.** `PeerThrottleTest.BandwidthLimitBelowThePeersRateStopsNoMove`.
