# One oversize or compressed request killed a host

**Found by** an independent, model-run review of the code.

**How it showed.** A call of 768 MiB with a guest's certificate aborted a host that had 512 MiB to spare. With gzip it took 0.75 MiB on the
wire.

**Cause.** gRPC 1.51 applies its receive limit only after it has buffered, and then inflated, the whole message.

**Fix.** The server's resource quota, which follows the host's free memory, bounds what gRPC buffers, and resets calls above it. Inflation
is outside that quota, so the server refuses compressed requests.

**Cost.** A client that compresses its requests gets UNIMPLEMENTED. Neither of the project's clients does.

**Test.** `tests/e2e/test_request_size.py`.

The limit still does not apply at the length prefix. No public interface of gRPC 1.51 shows it, and replacing its deframer at link time
would need the layout of its streams, to tell the server's from those of the etcd client. So an oversize request can fill the quota, and
gRPC may then reset other calls, which their clients repeat.
