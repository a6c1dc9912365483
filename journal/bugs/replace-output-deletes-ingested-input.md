# replace-output-deletes-ingested-input

- **Found by:** a tester (a model).
- **Showed as:** An empty variable made the output path the root of a table. Under `--replace-output` the job deleted the table, and succeeded.
- **Cause:** `JobOutputs` replaced the directory whatever it held.
- **Fix:** The catalog refuses a directory with an ingested file, at the submission and again at the commit.
- **Test:** `PurgeAndReplaceTest.outputReplacesNoIngestedFile`.
  What is new there failed without the fix.
- **Cost:** One walk of the output directory at each of the two steps.
