# list-item-nan-leaves

- **Found by:** a tester (a model) of the fix in `comma-list-of-numeric-codes-labels-no-item.md`, which caused it. No release has it.
- **Showed as:** The given name Nan was an item of a labeled value, and the record's note with it left: 3 of 3.
- **Cause:** `ListItems` dropped `nan`, `true`, `false`, `null` and `none` in any letter case, even from a quoted string.
- **Fix:** `nan` is an ordinary item. The others are dropped only if unquoted and in lower case. Otherwise they are own values,
  as the surnames True and Null must be; an unquoted one counts in `scan` fields only.
- **Test:** `SpellingTest.labelsTheItemsOfAList`, seen to fail without the fix.
- **Cost:** A `NaN` in a labeled array enters the dictionary. Python's `None` or `True` withholds the subject's notes with that word.
