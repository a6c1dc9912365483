# replace-output-erases-accepted-directory

- **Found by:** an independent tester, a model.
- **Showed as:** `--replace-output` deleted earlier nights' files from a directory that the job's format accepts by catching Hadoop's refusal.
- **Cause:** Any lookup of the directory within `checkOutputSpecs` counted as a refusal.
- **Fix:** Before the directory is hidden, `OutputProbe` runs the format's check against its true state.
- **Test:** `ResumeSideEffectsTest.formatThatCatchesTheRefusalOfItsDirectoryAddsToIt` failed without the fix.
- **Cost:** The check runs twice in a resume and under `--replace-output`. One that deletes the directory now does so, as on Hadoop.
