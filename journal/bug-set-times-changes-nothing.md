# `FileSystem.setTimes` changes nothing (open)

**Found by** a tester (a model), beside [the directories' times](bug-directory-time-ignores-new-files.md).

**Shows as.** A driver's `setTimes` returns normally, and the file keeps the time of its publication. The reference sets the time.

**Cause.** `CordonFileSystem` inherits Hadoop's empty method, and the catalog has no such change.

**Tried.** Nothing, for lack of time. A fix needs a catalog change that running jobs' views, rollbacks, a resume's digests and `explain`
know of. Refusing the call would fail jobs that only preserve times while they copy.

**Test.** `open-bugs/set-times-changes-nothing`, which is expected to fail.
