# `FileSystem.setTimes` changes nothing

- **Found by** a tester (a model), beside [the directories' times](bug-directory-time-ignores-new-files.md).
- **Symptom.** A driver's `setTimes` returned normally, and the file kept the time of its publication. The reference sets the time.
- **Cause.** The file systems inherited Hadoop's empty method, and the catalog had no such change.
- **Fix.** The change `SetModifiedTime`, for drivers, tasks and the shell. It gives a file a new version with the same blobs, so running
  jobs' views and resumes treat it as a replacement. `explain` drops it. A rollback of a deletion restores the file's time.
- **What remains.** An ingested file, a job's output and a file whose time a task sets keep their version, by which withdrawals, resumes
  and rollbacks identify them. A running job sees their new time at once, and neither a rollback nor a resume notices it, or a
  directory's. A task's own output gets the time of the commit.
- **Test.** `ModifiedTimeTest`, and `fs -touch -t` in `TaskEnvironmentTest`. The script that showed the bug passes.
- **Cost.** A new kind of catalog change.
