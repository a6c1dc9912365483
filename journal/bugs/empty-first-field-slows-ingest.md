# empty-first-field-slows-ingest

- **Found by:** a tester (a model) of the labeling fixes.
- **Showed as:** Labeling took 7 to 11 times the CPU time if many records had an empty first field and only words.
- **Cause:** `RepeatedHeaders` sampled 40 records for each such line.
- **Fix:** Such lines count toward the limit on lines without numbers, and at most 256 lines of a batch are compared with samples.
- **Test:** None, since tests assert no speed. The tester's script passes.
- **Cost:** Later lines of such a batch are compared only with their neighbors.
