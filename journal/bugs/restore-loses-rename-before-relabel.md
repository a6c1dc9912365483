# restore-loses-rename-before-relabel

- **Found by:** an independent tester, a model.
- **Showed as:** A restore lost the move of a partition into its table, and the table's relabeling. The repeated `relabel` missed the partition, whose sensitive column left at `link open`.
- **Cause:** Renames and deletions were neither copied to the workers nor among the changes to repeat, and nothing compared the repetition with the lost changes.
- **Fix:** Those of ingested files are copied and listed. Such records have the catalog's incarnation and time (new fields of `AccessRecord`), and `PoolMode` has the time that the recovery kept. Before it opens the link, `link open` holds the files at the path of each lost change without an equal repetition (`LostChanges`).
- **Test:** `RestoreTest.restoredCatalogSendsNothingUntilTheLinkIsOpened`, which failed without the fix, and `LostChangesTest`. The tester's script passes.
- **Cost:** One more call and fsync for a rename or deletion of ingested files. A change that was repeated in another way, or left out on purpose, needs a `release`.
- **Not covered:** records on nodes that cannot be read, of which `link open` only warns; records of earlier releases; the labels of an ingest that is not repeated.
