# shared-temporary-file-fails-job

- **Found by:** a tester, a model.
- **Showed as:** After an external write, a job whose mappers overwrote one unread file in `OUTPUT/_temporary` failed with "two map tasks changed".
- **Cause:** Map tasks store such files (730a4382), and `Reduction.checkMapFiles` counted all of them.
- **Fix:** Under the default committer, they conflict only if the reducer has listed, read or tested a path in `_temporary` outside Hadoop's attempt directories.
- **Test:** `TaskEnvironmentTest.consumedAndUnreadMapFilesDoNotConflictAfterAnExternalWrite`, seen to fail without the fix.
- **Cost:** The conflict is detected after the reducer has run, so a job whose reducer has failed or written outside the cluster by then fails instead of restarting.
