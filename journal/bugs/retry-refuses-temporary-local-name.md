# retry-refuses-temporary-local-name

- **Found by:** a tester, a model.
- **Showed as:** A task wrote a local file under a random name and renamed it to a fixed one. Its retry failed the job.
- **Cause:** `ChangedLocalPaths` permitted a new path only after all earlier ones, and the random name precedes the fixed one.
- **Fix:** The catalog forgets a path right after its rename or deletion, and keeps the sequence number of each other path. A new path is refused only in place of one with the same or a lower number. A task that keeps such a path without having replaced all earlier ones fails its job.
- **Not covered:** A fault before the rename still fails the job, since the first file stays. `createTempFile` in such a directory still counts as a write outside the cluster.
- **Test:** The `temporary-name` case of `RepeatedTaskTest.repeatedTaskLeavesNoSecondLocalFile` failed without the fix. `ExactRecoveryTest.repeatedTaskMayUseANewTemporaryNameButNotKeepIt` was not run without it.
- **Cost:** New fields in `FileChangeRequest` and `PathHashes`, without which the earlier rule applies.
