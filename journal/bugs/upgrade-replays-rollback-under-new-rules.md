# An upgrade replayed the log under new rollback rules

- **Found by:** A tester (a model).
- **Showed as:** On fc11e430, a failed job's rename stayed, and the user deleted the emptied directory. After an upgrade the file, a later job and its output were gone.
- **Cause:** `UndoLog` changed the effect of existing records, and leases and recovery indices joined the catalog, but the format stayed 4.
- **Fix:** Format 5. Format 4 was never released, so its rules are not kept. A coordinator refuses such a directory before it changes it, and each such record. A backup of format 4 is read unless it has a running job, whose rollback state had another form. Formats 2 and 3 name no task attempts, so nothing of theirs is rolled back.
- **Same mistake elsewhere:** Attempts gained a stage and heartbeats gained fields, so `ProtocolVersion` is 2. The result cache needs no raise, since another build empties it.
- **Test:** `CatalogDirectoryTest`. Before the fix, the directory, the record and the backup with a running job were all accepted.
- **Cost:** A cluster of format 4 upgrades only by a backup and a restore, which closes the link until `link open`.
