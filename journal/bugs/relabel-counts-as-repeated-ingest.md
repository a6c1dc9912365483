# relabel-counts-as-repeated-ingest

- **Found by:** a tester, a model.
- **Showed as:** A relabeling counted as the repetition of a lost `ingest --replace`, and a value that only the replacement labeled left.
- **Cause:** `LostChanges` compared only policy hashes.
- **Fix:** A lost ingest needs an ingest, and a version with the same sanitized blocks. The log already has their IDs; a content hash there would depend on labeled values.
- **Test:** `LostChangesTest.onlyAnIngestWithEqualSanitizedBlocksRepeatsAnIngest`, which failed with the fix disabled.
- **Cost:** A file needs a `release` if a newer export took the place of the repetition, or if another order of repetitions changed what is withheld.
