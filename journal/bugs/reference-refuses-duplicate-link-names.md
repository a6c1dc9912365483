# reference-refuses-duplicate-link-names

- **Found by:** a tester, a model.
- **Showed as:** A job with two side files of one link name succeeded on the cluster and failed on the reference.
- **Cause:** The reference took its own first link for a foreign file. Hadoop 3.5.0's `LocalResourceBuilder` warns and skips the second file.
- **Fix:** The reference links the first file, as the cluster does. Unlike Hadoop, both still list the second in `getLocalCacheFiles()`.
- **Test:** `SubmissionTest.firstSideFileGetsADuplicateLinkName`. It was not run without the fix.
- **Cost:** None.
