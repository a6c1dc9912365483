# repeated-mapper-reads-file-of-own-reducer

- **Found by:** an independent tester, a model.
- **Showed as:** After a worker was killed, repeated map tasks read the watermark that the job's reducer had advanced, and dropped their rows.
- **Cause:** Every read of a job saw all of that job's changes.
- **Fix:** A read names its stage. A map task sees no change of a reduce task (`UndoLog.findMapState`), and planning and the download of side files see none at all.
- **Test:** `WriterFencingTest.eachStageSeesNoChangeOfALaterOneAndARetriedReducerSeesThoseOfTheMappers` failed without the fix. `RepeatedTaskTest.filesOutsideTheOutputDirectoryGetEachLineOnce` runs such a job on real processes.
- **Cost:** None.
