# A job's log held the lines of a lost job

**Found by** a tester (a model), whose part was operation. After a restore an analyst's job had the ID, and so the log, of an
administrator's.

**Cause.** Logs are named by the job ID, which repeated. So did the purge count of the result cache.

**Fix.** Workers delete all job logs and reset the purge count when the incarnation changes, and job IDs skip ahead.

**Test.** `RestoreTest.restoredCatalogSendsNothingUntilTheLinkIsOpened`. The reproducer's set-up waits for the untrusted
worker to be `UP` after the restore, which the closed link now prevents. It passes with `link open` added there, and its
control passes unchanged.

**Cost.** The logs of the jobs before the backup are deleted too.
