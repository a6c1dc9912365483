# forced-recovery-clock-hides-lost-changes

- **Found by:** a tester, a model.
- **Showed as:** After a forced recovery and the restore of a newer backup, a lost relabeling counted as kept, and its column left.
- **Cause:** Catalog times were compared across incarnations.
- **Fix:** `PoolMode` has the last kept time of each ended incarnation. Every record of any other is lost, unless an earlier `link open` has checked it (`RecoveryHistory`).
- **Test:** `LostChangesTest.everyRecordOfAnAbandonedIncarnationIsLostUntilItIsChecked`, which failed with the fix disabled.
- **Cost:** Two fields of `PoolMode` replace one that no release has.
