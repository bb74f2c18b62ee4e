# Starting to move a VM of 1 TiB stalled its host

- **Found by** an independent, model-run test, which once saw other VMs wait 550 ms.
- **Symptom.** On real processes the host loop took 16,168 page faults and 60 ms of CPU time in one step.
- **Cause.** The dirty log's two bitmaps of 32 MiB were zeroed on the loop. A round with peer writes zeroed a third, and each search read them whole.
- **Fix.** A bitmap allocates blocks of 4 KiB with their first member, and a search skips empty blocks. The slowest calls of the same run now include no page fault.
- **Cost.** One more load for each access, which was not timed.
- **Test.** `LargeBitmapTest.SparseSetTouchesLittleMemory`.
