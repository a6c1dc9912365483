# cache-uris-are-rewritten

- **Found by:** a tester, a model.
- **Showed as:** A mapper that compared `getCacheFiles()` with its driver's URI loaded no file, and the job succeeded. The parent of a
  `file:` URI was a hash. The cache's timestamps, sizes and class path settings were null.
- **Cause:** The client qualified each URI and dropped those settings. Hadoop 3.5.0's `JobResourceUploader` keeps an added URI as it is.
- **Fix:** `JobSpec.cache_settings` holds what tasks see: the driver's own URI of a cluster file, and the dropped settings. The upload of a
  `file:` URI ends with its whole local path. Resumes and purges still use the qualified URIs, without times or local directories.
- **Open:** [A `file:` URI still differs](local-cache-uri-is-rewritten.md) from the driver's. A relative URI is qualified if the driver
  has changed its working directory since the job's was set. The timestamp of a local file from `-files` is 0.
- **Test:** `SubmissionTest.tasksSeeTheDriversCacheUrisAndTheirMetadata`. It was not run without the fix; a script showed the bug on the earlier build.
- **Cost:** A new field. A `setup` that reads `getCacheFiles()` reuses no map results once its `file:` URI is in another directory.
