# unrelated-replacement-fails-driver

- **Found by:** a tester, a model.
- **Showed as:** A driver could not open a file of `/user/finance` after a file that it had read in `/user/etl` was replaced.
- **Cause:** `ReadSet` took a whole top-level directory for one tree.
- **Fix:** Files are compared if they are in one directory, or below one that the reader has listed. Otherwise they conflict only if the change that published or renamed the new file is the last one of the earlier file, which the catalog's times and former paths show.
- **Test:** `CordonFileSystemTest.replacementOfAFileInAnotherDirectoryFailsNoRead`, and `readerNeverMixesTwoDirectoriesThatWereSwapped`.
- **Cost:** A reader that opens files of two directories without listing a common ancestor misses their joint replacement if the first file has changed once more. It no longer lists all of `/user`.
