# Open: a command failed on a full host with 192 busy clients

- **Found** in one run of [the fix for large calls](bug-large-requests-livelock.md) with 192 clients in place of 64.
- **Symptom.** Every call of the clients completed, but one `vm show` in 26 failed with "Socket closed".
- **Cause.** Not traced.
- **Test.** None.
