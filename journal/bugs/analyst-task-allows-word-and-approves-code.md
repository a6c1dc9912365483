# analyst-task-allows-word-and-approves-code

- **Found by:** a tester, a model.
- **Symptom:** An analyst's reducer allowed a word and approved a jar by creating files below `/.cordon/dictionary`. A labeled name then left. Any user's `fs -mkdir` succeeded there too.
- **Cause:** A task's change has its worker's role, which the catalog's endpoint did not restrict, and `MakeDirectory` had no check of its path.
- **Fix:** `ChangeRights` decides for every kind of change. A change that names a job has an analyst's rights, and below `/.cordon` only that job's recovery directory. An analyst has only the uploads, runs and recovery directories there, so it cannot lift a declaration's suspension either. No worker's file without a content hash, and no directory, can be added to the dictionary, which covers the worker's own file system. Job code that takes the worker's key is still trusted.
- **Test:** `ChangeRightsTest`; `LookupJob` in `AccessControlTest`.
- **Cost:** Some prefix comparisons for each path of a change.
