# The leftover copy of a destroyed VM took the name of its running successor

**Found by** an independent, model-run test of the generations, before any release had them.

**How it showed.** A destination was cut off at READY, and the source aborted. The VM was destroyed and its name reused. etcd started empty, and the destination reported last. The name then read `lost`, and a client of the live VM got `vm_lost`.

**Cause.** Each write of a missing record took the name. Before claims, only a host that ran the VM wrote one.

**Fix.** Only the record of a running copy takes a name from another VM; see also [the later repair](bug-wrong-namesake-keeps-name.md). Any other becomes the namesake. If both VMs are stopped in handoffs, the first to be claimed still keeps the name, and that may be the destroyed one.

**Test.** `MissingRecordTest`.
