# A stub could not be fenced once another host had its address

**Found by** an independent, model-run test of restores.

**How it showed.** A host was removed, and a new one took over its address. etcd then started empty, and a peer wrote a stub of the removed host. `host fence` was refused, so the directory never opened.

**Cause.** The fence asks the API address whether a response comes from another daemon, and a stub has none.

**Fix.** It also asks the API of each unfenced host whose record has the same peer address. The probes on the channel network, which name the incarnation, still apply.

**Cost.** None.

**Test.** `test_stub_whose_address_another_host_has_can_be_fenced`.
