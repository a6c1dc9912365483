# deleted-partition-hides-superseded-policy

- **Found by:** a tester, a model.
- **Showed as:** A restore lost a relabeling, a new partition inherited the superseded policy, and the old partition was deleted. `link open` held nothing, and the new partition's sensitive column left.
- **Cause:** [The check](restored-policy-leaks-new-partition.md) read the superseded policy only from the files that still had it.
- **Fix:** If such a file was deleted, pruned, purged or given a third policy, `LostChanges` takes the policy from the path's latest kept record. Without one, every policy but the lost change's own counts as superseded, except in a repetition.
- **Test:** `LostChangesTest.supersededPolicyIsFoundAfterItsFileIsRemovedOrRelabeled` and `unknownSupersededPolicyMatchesAllButItsReplacementAndRepetitions`. Both fail without the fix.
- **Cost:** `link open` also keeps the ended incarnation's earlier change records in memory. If the record is missing, as for a renamed or new file or after an `audit prune`, other datasets' new files need a `release` too.
