# restore-forgets-purge-for-kept-fields

- **Found by:** a tester (a model).
- **Showed as:** A restore lost the cluster's first purge, and a `relabel` then sent the erased name.
- **Cause:** `KeptVersions` ignored the marker that the recovery had written while the catalog counted no purge.
- **Fix:** It reads the marker always.
- **Test:** `CatalogIncarnationTest.erasedNameStaysWithheldAfterARestoreLosesTheFirstPurge`, which failed with the earlier condition put back.
