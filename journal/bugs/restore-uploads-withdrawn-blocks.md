# A restore uploaded blocks that had been withdrawn

**Found by** a tester (a model), whose part was merges. Values that were labeled after the backup were outside within seconds
of the restore.

**Cause.** Withdrawals, policies and the link mode exist only in the catalog, and uploads started at once.

**Fix.** A restore and a forced recovery close the link. `catalog restore`, `link status` and `--wait` say what to repeat
before `link open`. `--wait` does not wait for uploads meanwhile, since the repeated ingests come first.

**Test.** `RestoreTest.restoredCatalogSendsNothingUntilTheLinkIsOpened`, on real processes.

**Cost.** Jobs run inside until an operator opens the link.
