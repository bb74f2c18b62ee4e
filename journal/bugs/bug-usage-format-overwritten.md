# A host overwrote a usage record of a newer format

**Found by** an independent, model-run review of the directory's promises. No release writes such a record yet.

**Cause.** After a failed compare, a host took the revision of whatever record it found, without parsing it.

**Fix.** It keeps its old revision while the record's `format_version` is newer, so its write keeps failing. The report is in the same transaction.

**Test.** `DrainAgentTest.NeverOverwritesAUsageRecordOfANewerFormat`.
