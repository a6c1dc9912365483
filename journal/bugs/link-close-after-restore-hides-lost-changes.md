# link-close-after-restore-hides-lost-changes

- **Found by:** an independent tester, a model.
- **Showed as:** After the loss of all coordinators' disks, a restore and `link close`, `audit --access` listed no lost change and exited with 0. A labeled name then left.
- **Cause:** The workers' copies were read only while the flag `is_closed_by_recovery` was set, and `link close` and `link open` both cleared it.
- **Fix:** `link close` keeps the flag. Any query by a user reads each worker once for each recovery, whatever the state of the link; a marker file in `audit/` records that.
- **Test:** `RestoreTest.restoredCatalogSendsNothingUntilTheLinkIsOpened` now closes the link first, and failed without the fix. The tester's script failed before and passes now, also with `link open` in place of `link close`.
- **Cost:** After a recovery, `audit --access`, `audit --path` and `audit prune` fail until each configured worker has been read once.
