# An unwritable export target counted as an unavailable cluster

**Found by** a developer (a model), from a tester's lead.

**Showed as.** Exit status 3 in place of 1.

**Cause.** Workers answered UNAVAILABLE for every `IOException`.

**Fix.** They answer UNKNOWN unless the cluster has failed. The retries are the same.

**Test.** `FileTaskDispatcherTest.failureOfAnExternalFileSystemIsNoUnavailableCluster` failed before the fix. It covers the
client's half.

**Cost.** None.
