# recursive-read-misses-added-files

- **Found by:** an independent tester, a model.
- **Showed as:** `fs -get` of a partitioned table that overlapped one `ingest --replace --prune` exited with 0, with a replaced partition and without an added one.
- **Cause:** `ReadSet` recorded the versions of files, and not which entries a listed directory had.
- **Fix:** `TreeWalk` compares a reader's listings with a snapshot of their topmost directory. If they lack an added file, a file of the same publication cannot be opened, nor any file after a listing has shown a deletion. A partition that is only appended fails no reader.
- **Test:** three tests `CordonFileSystemTest.walkFails*`, which failed without the fix. The tester's script passes.
- **Cost:** A reader that lists a directory with subdirectories and opens a file below it also lists that directory recursively, once for each change.
- **Not covered:** a reload that replaces no file that is read, and commits between two listings before the first file is opened. Its deletions are not seen.
