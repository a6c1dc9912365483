# second-header-swaps-numbers-of-one-shape

- **Found by:** a tester (a model) of ingest and labeling.
- **Showed as:** A renamed second header swapped an SSN and a public ISO date, and the SSNs left.
- **Cause:** Both have the shape `9-9-9`, and words in place of several numbers showed a header only if the two columns held words.
- **Fix:** That rule applies whenever a sensitive column and one that may leave have equal shapes.
- **Test:** `HeaderEvidenceTest.refusesRenamedHeaderBesideOtherLines`, whose first case failed without the fix.
- **Cost:** In such a table too, a record of only new words needs `single_header`; [figures](adjacent-line-hides-second-header.md).
