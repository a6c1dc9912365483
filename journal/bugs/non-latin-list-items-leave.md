# non-latin-list-items-leave

- **Found by:** a tester (a model) of the fix in `comma-list-of-numeric-codes-labels-no-item.md`, which caused it. No release has it.
- **Showed as:** A sensitive field held an object, array or list of Cyrillic, Greek, Arabic, Chinese or Korean names, and the
  record's note with one of them left: 5 of 5.
- **Cause:** `ListItems` dropped an item that matched `\W*`, and Java's `\W` matches every letter outside ASCII.
- **Fix:** No item is dropped for its characters, and `name=value` is recognized in any script. A comparison with the earlier rules
  showed other items that had been weakened, and they count as before: text before a nested bracket, keys before `=>`, words
  of a list with a heading, and the items of a list that starts and ends like a tuple.
  In a malformed record, an item of a list is no longer left out because it has a public column's shape or is short.
- **Test:** `SpellingTest.labelsTheItemsOfAList`, `aPublicFieldMayHoldAPartOfAValueButNoItem` and
  `ExcludedValueTest.itemsOfATruncatedRecordAreLabeled`, seen to fail without the fix.
- **Cost:** Not measured. More fields of the subject are withheld. A malformed record whose piece has `;`, `|` or only codes
  can put a public value into the dictionary.
