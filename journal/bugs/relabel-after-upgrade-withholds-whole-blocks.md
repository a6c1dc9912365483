# relabel-after-upgrade-withholds-whole-blocks

- **Found by:** a tester (a model), as a regression of an unreleased fix.
- **Showed as:** If the previous release had ever purged, the `relabel` that the upgrade asks for withheld every field of the listed blocks for good.
- **Cause:** Such a purge counted as later than the upgrade's withdrawals, which name no column.
- **Fix:** Only a withdrawn column is kept, and on a relabel only if a recorded purge followed its withdrawal.
- **Test:** `WithheldFieldTest.aRelabelAfterAPurgeReturnsABlockThatAnUpgradeWithdrew`.
- **Cost:** A value that had left, was withdrawn by an upgrade or by an earlier release, and was then purged can leave again.
