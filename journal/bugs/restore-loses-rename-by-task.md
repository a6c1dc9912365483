# restore-loses-rename-by-task

- **Found by:** a tester, a model.
- **Showed as:** A restore lost a task's rename and a relabeling. The repeated `relabel` missed the file, and its sensitive column left.
- **Cause:** A task's rename is in no log, and `LostChanges` dropped a change whose path was absent.
- **Fix:** `link open` holds all files if the path of an unrepeated relabeling or hold is absent, and no lost ingest, logged rename or later removal explains that. Such a rename is [now logged](task-rename-hides-lost-purge.md) too.
- **Test:** `LostChangesTest.rootIsHeldOnlyIfNoRecordExplainsAnAbsentPath`. It was not run without the fix; the tester's script failed without it.
- **Cost:** In that case all files stay inside until `release`.
