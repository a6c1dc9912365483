# interrupted-export-leaves-labeled-copy

- **Found by:** a tester, a model.
- **Symptom:** An interrupted export's hidden directory stayed for good if the source changed before the repetition.
- **Cause:** The directory is named by the content's digest, and nothing looked for the target's others.
- **Fix:** A commit deletes them. Doing so at the start was rejected, since it would break a concurrent export that may still win. An export that is never repeated keeps its directory, for the resume.
- **Test:** `ExportDirectoryTest`.
- **Cost:** One listing of the target's parent.
