# Many small VMs used up the memory maps

**Found by** an independent, model-run review of the code.

**Symptom.** A host admitted 32,500 VMs of 4 KiB, refused none, and aborted.

**Cause.** Each VM takes two maps, and none was kept for the heap.

**Fix.** A host admits at most a quarter of `vm.max_map_count` VMs.

**Cost.** 16,382 VMs on a host by default.

**Test.** `LeavesMemoryMapsForTheHeap` in `src/io/memory/host_memory_account_test.cc`.
