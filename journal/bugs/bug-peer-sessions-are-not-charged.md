# Sessions with other hosts can take a full host's last memory

- **Found by** reading [the memory account](../memory-account.md). A session takes about 80 KiB, so 800 take the headroom. No host was seen to die of it.
- **Cause.** A handshake never asked the account.
- **Fix.** Each is charged 96 KiB. Below 8 MiB a host begins 24 more and accepts 24 more, so that it can be drained, and fails the rest, which their senders repeat.
- **Cost.** Below 8 MiB, sends between such a host and a new peer wait.
- **Test.** `ResourceFailureTest.HostWithoutMemoryTakesFewSessionsAndTheRestLater`.
