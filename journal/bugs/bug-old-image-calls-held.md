# An accepted notification of an old image was held for good

- **Found by** an independent, model-run test of the clients.
- **Symptom.** An image of the 0.5.0 SDK started 120 reads on each of 10 peers, notified a peer and slept. The notification never arrived.
- **Cause.** Above 4 MiB of unread events [the daemon holds later calls](bug-accepted-calls-lost.md), and only the new SDK reads its events before it returns from one.
- **Fix.** The limit rises by the 520 KiB that the SDK can leave unread for each peer, so no image that uses either SDK reaches it.
- **Cost.** Such a guest can take that much more of its host's memory. While the host has none to spare for buffers, the old limit applies.
- **Test.** `test_call_of_an_old_image_takes_effect_behind_megabytes_of_results` in `tests/e2e/test_native_guests.py`.
