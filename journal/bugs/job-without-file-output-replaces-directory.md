# job-without-file-output-replaces-directory

- **Found by:** an independent tester, a model (clients).
- **Showed as:** A job with `NullOutputFormat` replaced the directory that its reused settings named.
- **Cause:** Any job with that setting was taken to own the directory.
- **Fix:** A job owns it only if its format's `checkOutputSpecs` asked Hadoop for its absence. Any other job adds files, also under `--replace-output`.
- **Test:** `ResumeSideEffectsTest.jobWithoutFileOutputKeepsTheDirectoryThatItsSettingsName`
- **Cost:** A format that skips the check no longer gets its directory emptied by `--replace-output`.
