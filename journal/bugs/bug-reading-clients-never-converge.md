# A VM with many reading clients never moved over a slow link

- **Found by** an independent, model-run test of the core.
- **Symptom.** 200 clients each read a granted page ten times a second, and the link carried 30 Mbit/s. The rounds never ended.
- **Cause.** Each client's last reply is copied whenever it changes, and the clients' reads were limited to a constant 8 MB/s, whatever the link carried.
- **Fix.** After [three rounds](bug-stalled-round-slows-readers.md) with at least 64 KiB of sessions, the reads are limited to half of the fastest one's rate. The limit only falls, and ends about a second after the last such round, so a paused drain slows no client.
- **Cost.** Those clients read more slowly until the VM has moved.
- **Test.** `ManyStreamsTest.BusyReadersAreSlowedToTheRateOfASlowLink`.
