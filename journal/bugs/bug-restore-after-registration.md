# A host hung at its start if a restore had just erased its registration

**Found by** an independent, model-run review of the restore's code. It was not seen on real processes.

**Cause.** A host is ready once it has written its usage, and that write needs its own record. It began to repair records only once it was ready. It also took its watch's first report for current, and dropped a request for a repair that came before then.

**Fix.** The repair starts before that wait, an early request is kept, and a first report that differs from the registration requests one.

**Test.** `HostReportTest.HostRewritesItsRecordBeforeItsFirstReport`.
