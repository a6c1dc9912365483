# list-in-sensitive-field-labels-no-item

- **Found by:** an independent tester, a model (labels).
- **Showed as:** The record's own note with `Q87.41` left although a sensitive field held `{Q87.41,Z21.77}`, a JSON array or
  `Q87.41;Z21.77`.
- **Cause:** A delimited field was one value.
- **Fix:** `PossibleValues` lists the items as own values. Codes and names enter the dictionary too; other items do not,
  since each clause of a sensitive note would. For keys in JSON Lines, see `json-map-keys-are-not-labeled.md`.
- **Test:** `SpellingTest.labelsTheItemsOfAList`; its 10 cases that withhold failed before the fix.
- **Cost:** More entries for such columns, and a slower path for values with a separator; this was not timed.
- **Not covered:** Words that only commas separate, as in an address. `match_words` covers them.
