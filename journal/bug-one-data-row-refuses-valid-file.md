# One ordinary record refused a valid file

- Found by: a tester (a model) of ingest and labeling.
- Symptom: a CSV file was refused for a first record with `negative` above numbers, or for `Other` in a column of codes beside a column named `other`. The third reported record, `Patient,120`, was already accepted.
- Cause: `HeaderSearch` and `RepeatedHeaders` took any line of words, with a word where others have a number, for a header.
- **Open.** A list of words such as `negative` made the reproducer pass, and was removed again, since it fitted only that sample.
- Partial fix: a first row is a record if its value of a listed column recurs. A line with one column name is a record if it shares a value with another record of its export.
- Test: `HeaderEvidenceTest.acceptsOneUnusualRecord`; `refusesAHeaderOfOtherNames` guards the limits.
- Cost: none measured.
- Still refused, because a title or second header looks the same: such rows without that evidence; a filled, unnamed last column; a first record with a policy's name whose only number is below 40. Not examined: a final `Total` row, and a headerless file with `|` in each record. `Source.openStoredFile` still searches a stored file's header again, so an upgrade, `release` or `relabel` can fail on such a file.
