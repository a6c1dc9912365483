# unrelated-file-fails-drivers-read

- **Found by:** a tester, a model.
- **Showed as:** A driver that had listed a directory failed with "was added during this read" after one command deleted a file in a subdirectory and a second added one elsewhere.
- **Cause:** [An earlier fix](recursive-read-misses-added-files.md) attributed any deletion to any missed publication.
- **Fix:** The modification time of the deleted file's directory bounds the time of the deletion. A file that was added later is no conflict.
- **Test:** `CordonFileSystemTest.walkIgnoresAFileThatWasAddedAfterADeletion` failed without the fix. The tester's script passes.
- **Cost:** The bound relies on modification times, which `setTimes` or a clock that steps back during the read can falsify.
- **Still refused:** a read that sees a deletion but misses an earlier addition, which is no state of the catalog; and one whose directory changed again after the addition.
