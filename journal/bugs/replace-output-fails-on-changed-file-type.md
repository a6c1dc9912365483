# `--replace-output` failed when a name changed type

**Found by** a tester (a model), whose part was stress. The commit refused a file where a directory had been.

**Cause.** New paths were checked against entries that the same step removes.

**Fix.** Such an entry is removed first, also for `--prune` and for a resumed stage.

**Test.** `PurgeAndReplaceTest`, which also shows the refusal under the old rules.

**Cost.** None.
