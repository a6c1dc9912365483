# replace-releases-held-file

- **Found by:** a tester (a model).
- **Showed as:** `ingest --replace` of a held file, with a stricter policy and without `--hold`, uploaded it at once.
- **Cause:** `ExistingFiles` kept a hold only for the same content and policy.
- **Fix:** Every replacement of a held file is held, and the command says so.
- **Test:** `WithheldFieldTest.aReplacementKeepsTheHold`.
- **Cost:** None.
