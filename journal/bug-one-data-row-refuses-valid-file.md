# one-data-row-refuses-valid-file

- **Found by:** a tester (a model) of ingest and labeling.
- **Showed as:** A CSV file was refused for a first record with `negative` above numbers, or for `Other` in a column of codes
  beside a column named `other`.
- **Cause:** `HeaderSearch` and `RepeatedHeaders` took any line of words, with a word where others have a number, for a
  header.
- **Fix:** A first row without the policy's names is a record if its value of a listed column recurs, or if its letter case
  rules out a header: it has a capitalized word like the later rows, one word above numbers, and either that word or the
  whole first line is in lower case. A later line with one column name is a record if it shares a value with another record
  of its export. A list of words such as `negative` fitted only the sample, and was removed. Equal shapes are no evidence:
  `Patient Name,DNR` has those of `Ada Lovel,NO`.
- **Test:** `HeaderEvidenceTest.acceptsOneUnusualRecord`, of which three cases failed before the rule on letter case;
  `refusesAHeaderOfOtherNames` guards the limits.
- **Cost:** A file is misread if its header lacks the policy's columns, a title of the table's full width has them all, and
  the header's letter case also fits the rule.
- **Not covered:** These are still refused with the key that settles them, because a title or second header looks the same:
  `Name,Ward,Result` above `Zed,Burn,Negative` where no value recurs; a filled, unnamed last column; a first record that has
  all of the policy's names, and whose only number is below 40.
