# A directory kept the time of its creation

**Found by** a tester (a model).

**Showed as.** A driver that selects partitions by their modification time skipped one with a late file: 10 rows, and 15 on the reference.

**Cause.** `Namespace` never updated a parent.

**Fix.** Adding, replacing, deleting or renaming an entry sets its directory's time, as in HDFS. A running job still sees the time at its
submission, except for directories that its own tasks change. The root keeps time 0, and a rollback restores no time.

**Test.** `DirectoryTimeTest`. Its first test fails without the fix.

**Cost.** None. Times that an earlier release stored are not corrected.
