# later-writer-prevents-undo

- **Found by:** a lead of a tester or reviewer, which a developer reproduced; all are models.
- **Showed as:** The catalog admitted a retry although its earlier change was still in effect: another task had read and rewritten its file, or another writer had moved that file or taken the path of one that it had renamed. Shown on the catalog alone, not with processes.
- **Cause:** The rollback skips a path that another writer has changed, and the retry went on.
- **Fix:** `UndoLog.findConflict` refuses such a retry. The job restarts as one task, which undoes all of its tasks at once, and fails if the conflict is with a writer outside the job. The catalog records which files a job opens, so writers that only overwrite each other are still retried.
- **Test:** The two tests `WriterFencingTest.retryIsRefused...`; their four refusals were missing without the fix.
- **Cost:** One more log record for each file that tasks open, up to 1,000 and then for each directory. The rules of catalog format 5 change before its release.
