# A valid creation was refused for its id

**Found by** an independent, model-run test of restores and migrations.

**How it showed.** A `vm create` whose reply from etcd was lost across a restart of all members exited with 2 and "VM id ... has been used before".

**Cause.** The host undoes a creation of an earlier generation, since its name may have been free only in a backup, and returns a recovery error. Both clients
retried with the id of the destroyed record.

**Fix.** Both clients draw a new id for each try. They retry only after a recovery error, when no write of the earlier try can still apply.

**Cost.** Other callers of `CreateVm` must do the same. The undone VM can still be listed as running before the restart.

**Test.** `RetryAfterARecoveryErrorHasANewId` in `src/client/migrate_operation_test.cc`. The Python client's change has no test of its own.
