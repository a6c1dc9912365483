# second-lagging-coordinator-loses-relabeled-files

- **Found by:** a tester, a model, by reading.
- **Showed as:** While one coordinator lagged, a relabeled version that only a second lagging one could name was collected. A forced recovery from the second would lose the file.
- **Cause:** `LAGGING_CATALOG` was written only when the first began to lag.
- **Fix:** It is written again in each term, and when another coordinator lags or a lagging one has advanced.
- **Test:** `CatalogIncarnationTest.relabeledVersionLastsForASecondLaggingCoordinator`, which failed with the fix disabled.
- **Cost:** More relabeled versions stay on the disks until every coordinator has caught up.
