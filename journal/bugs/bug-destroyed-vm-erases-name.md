# A destroyed VM erased the name of its successor

**Found by** an independent, model-run test of restores and migrations.

**How it showed.** etcd applied a `vm destroy` whose reply the owner lost. The name was used again, etcd was restored from an older backup, and the owner returned.
The successor then ran without a name, and a second VM could be created with it.

**Cause.** The owner's report claimed the VM as running, which takes the name from any other VM. The repeated destruction then deleted the name.

**Fix.** Once a host has sent a destruction, that request is the VM's claim. A destroyed record takes no name.

**Cost.** None.

**Test.** `DestroyedVmDoesNotTakeTheNameOfItsSuccessor` in `src/testbed/simulator/forgotten_state_test.cc`.
