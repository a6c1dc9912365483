# adjacent-line-hides-second-header

- **Found by:** a tester (a model) of ingest and labeling.
- **Showed as:** A renamed second header swapped an MRN and a public date. With a title, footer, total row, blank line, rule or sparse
  record beside it, the file was accepted and the MRNs left.
- **Cause:** `RepeatedHeaders` compared exactly one line on each side.
- **Fix:** It also applies its rules to the most frequent shapes of up to 20 records on each side (`RecordSample`). That second
  test skips a line that has a marker such as `N/A`, may be the rest of a broken record, or directly follows the file's own header.
  A line with no record between it and a repetition of that header is a title.
- **Test:** `HeaderEvidenceTest.refusesRenamedHeaderBesideOtherLines`, seen to fail without the fix;
  `acceptsLinesOfWordsBetweenExportsOfOneOrder` guards valid files.
- **Cost:** Of 4,000 small random tables of each kind, these were refused before and after this fix, the one for
  [equal shapes](second-header-swaps-numbers-of-one-shape.md) and the one for word counts. The rules were tuned on this trial.

  | Table | Before | After |
  |---|---|---|
  | Valid, often with words among its numbers | 15 | 16 |
  | With its own header repeated between lines of words | 16 | 16 |
  | With one record that has no number in any column | 127 | 144 |
  | With a renamed header that swaps two columns, mostly beside another line | 785 | 2,928 |

- **Not covered:** Such a header among more than three distinct full lines without a number, which many of those tables have; and one
  with no record on one side within its 4 MiB batch. Both belong to [the open bug](renamed-second-header-swaps-columns.md).
