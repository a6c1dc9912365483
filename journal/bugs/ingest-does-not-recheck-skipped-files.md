# Ingest does not recheck skipped files

- **Found by** a tester, which is a model; its part was clients.
- **Symptom.** Two overlapping ingests both succeeded, and left one file of each.
- **Cause.** Skipped files were not part of the publication.
- **Fix.** It names their versions, and fails if one has changed.
- **Test.** `DictionaryChangeTest.anIngestFailsWhenASkippedFileChanges`.
- **Cost.** One of two such commands fails.
