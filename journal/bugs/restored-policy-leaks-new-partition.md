# restored-policy-leaks-new-partition

- **Found by:** a tester, a model.
- **Showed as:** A restore lost a relabeling. New partitions inherited the superseded policy, and their sensitive column left.
- **Cause:** `link open` held only the relabeled paths, and inheritance knew nothing of lost changes.
- **Fix:** It also holds the files that got that policy since the recovery, and marks them (`SupersededPolicies`). No ingest inherits from a marked file until it is relabeled or released.
- **Test:** `RestoreTest.linkOpenProtectsTheDataOfUnrepeatedChanges`, which failed with the fix disabled, before its assertion on the refused ingest.
- **Cost:** One catalog setting. Such an ingest needs `--policy`. New files of another dataset with the same policy are held too.
- **Not covered:** a lost ingest that gave only a new partition a stricter policy. `link open` names it, but later partitions inherit from those that remain.
