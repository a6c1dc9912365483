# worker-of-mistaken-catalog-blocks-ingests

- **Found by:** a tester, a model.
- **Showed as:** After a correct restore, one worker that was bound to a mistakenly empty catalog made each `ingest` and `relabel` fail.
- **Cause:** `validateWorkerCatalogs` also applied to a restored catalog.
- **Fix:** It applies only to a catalog that was never restored or recovered.
- **Test:** `CatalogIncarnationTest.restoredCatalogAcceptsIngestsWhileAWorkerHasAnotherCatalog`, which failed with the fix disabled.
- **Cost:** A restore of the backup of a wrong catalog gets no such refusal.
