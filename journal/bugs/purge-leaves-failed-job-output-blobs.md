# A purge leaves unpublished blobs

- **Found by** a tester (a model).
- **Symptom.** After a job failed, its finished reducer's output stayed in plain text on the trusted disks for 10 to 17 minutes,
  while `purge` confirmed every worker. By reading, so did the blobs of killed jobs, losing attempts and an interrupted `fs -put`.
- **Cause.** A purge found unpublished blobs by their writer tag, and only an ingest had a tag that the catalog knew.
- **Fix.** A job's blobs have a tag computed from its ID, and each purge fences the tags of the recently ended jobs. A client's
  stream declares its path and tag before its first blob, as an ingest does.
- **Test.** `PurgeAndReplaceTest.purgeMakesOrphansOfTheUnpublishedBlobsOfEndedJobs` and
  `DictionaryChangeTest.purgeErasesTheBlobsOfAnInterruptedStream`.
- **Cost.** One more catalog change for each file that a driver or `fs` writes, unless it is empty. A purge fails an open stream
  to its path that has stored a blob. An ended job's record has one more field.
