# healthy-jdbc-reducer-commits-twice

- **Found by:** a tester, which is a model; its part was earlier suspicions.
- **Symptom:** A cancelled reducer committed its first rows, and its successor all of them.
- **Cause:** Closing the writer of a cancelled attempt ran its transaction.
- **Fix:** `RecordSink` closes an external writer only after the task's code has completed and has its permit. A reducer that has the permit is not voided by a lost store. Kills and timeouts commit nothing either.
- **Tests:** `ExactRecoveryTest.lostStoreVoidsOnlyTheReducersThatHaveNoPermit` (failed with the fix disabled); `RepeatedTaskTest.databaseGetsEachLineOnce`.
- **Cost:** The connection of a discarded writer stays open until the job's process ends. A failing reducer commits no rows, where Hadoop commits those so far.
