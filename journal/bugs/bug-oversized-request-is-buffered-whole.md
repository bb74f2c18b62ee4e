# A request above 4 MiB is buffered whole before it is refused

- **Found by** an independent, model-run review. The first fix, [a quota](../memory-account.md), kept the host alive but still let one request fill it, so that gRPC reset other calls.
- **Symptom.** A request of 256 MiB raised the host's peak memory by 273 MiB.
- **Cause.** gRPC 1.51 checks a message's size once it has all of it.
- **Fix.** The host counts what each connection has received since its last complete request. Above 4.25 MiB for each of its calls, and 8 MiB for what may be in flight, the calls that are reading end with the limit's name.
- **Cost.** The host cannot tell which call on a connection is too large, so it ends each that is reading. Each call looks up its connection. Not benchmarked.
- **Test.** `test_oversized_request_is_refused_before_it_is_buffered`.

## The daemon's own `recvmsg`

The count comes from the daemon's definition of `recvmsg`, which was reviewed for a supported replacement. gRPC's headers were read, and not its source.

| option | verdict |
| --- | --- |
| `SetMaxReceiveMessageSize`, interceptors, `ResourceQuota` | The first two see only whole messages, and the quota does not know who filled it |
| Poll `TCP_INFO` | A connection can take the whole headroom between two polls |
| End TLS in the daemon, and give gRPC a socket pair | Supported, and shows each message's length. But it copies all traffic twice more, and replaces gRPC's authentication |
| Keep `recvmsg` | Chosen |

The review found that the host loop's own `recvmsg` waited for a mutex that was held while the account read `/proc`. That mutex then covered only a look-up,
which includes an `fstat`, and each read of a page still took it. An atomic bitmap of the watched descriptors now precedes it, so only API connections do
(`ReadOfAnotherSocketDoesNotWaitForTheWatches`). Calling `readv` in the page transport would have done the same for that one caller, and for no later one.
