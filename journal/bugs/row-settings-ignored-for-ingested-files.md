# row-settings-ignored-for-ingested-files

- **Found by:** an independent tester, a model (clients).
- **Showed as:** The job's `cordon.row.encoding` had no effect, and two keys merged.
- **Cause:** The client wrote the ingested layout as settings for each file, which take precedence.
- **Fix:** It is now a separate setting that gives only the defaults.
- **Test:** `IngestedLayoutTest.settingsOfTheJobTakePrecedenceUnlessIngestConvertedWhatTheyDescribe`
- **Cost:** A job whose settings differ from the ingest is mapped inside.
