# resumed-chain-repeats-database-inserts

- **Found by:** an independent tester, a model.
- **Showed as:** After an interrupted chain was resumed, each row was in the table twice.
- **Cause:** The first stage ran again, so the inserting job's input had new versions, and the catalog replaced that job as if a commit could replace rows.
- **Fix:** A job that has had a write permit is reused if its input has the same paths, block lengths and checksums. It is refused if only settings or the run's own files differ, or if the driver has deleted only from other tables, which may or may not cascade (`ExternalJobs`). It still runs again, as in a new run, after the user has changed the driver or an original input, or after it has failed.
- **Test:** `ResumeSideEffectsTest.loadOfAFailedDriverIsReusedIfItsInputHasTheSameContentAndRefusedOtherwise` failed with the fix disabled.
- **Cost:** An idempotent load of a corrected intermediate result is refused too, and needs a new run. The checksums are CRC-32C, so a changed block is missed once in 4 billion.
