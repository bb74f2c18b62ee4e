# A command failed on a full host with 192 busy clients

- **Found** in one run of [the fix for large calls](bug-large-requests-livelock.md) with 192 clients in place of 64.
- **Symptom.** Every call of the clients completed, but one `vm show` in 26 failed with "Socket closed".
- **Cause.** Not traced in that run. [An evicted connection](bug-evicted-command-is-not-repeated.md) gives the same error, and is fixed.
- **Since then.** With 64 MiB left on the host, 192 clients that each wrote 1 MiB three times completed all 576 calls, in 16 and 26 s on a loaded machine (0.7.0, two runs).
