# export-has-no-access-record

- **Found by:** a tester, a model.
- **Symptom:** An export had at most `read` records, without its target, and none within a minute of another read.
- **Cause:** The access log had no kind for it.
- **Fix:** The export's listing names its target, and the coordinator writes an `export` record before it discloses the blocks.
- **Test:** `AccessControlTest`.
- **Cost:** One synced record for each export.
