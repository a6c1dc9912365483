# multi-line-printed-object-labels-nothing

- **Found by:** a tester (a model) of the clients.
- **Showed as:** Notes left with the members of an object that `pprint` had wrapped over several lines of a JSON Lines file.
- **Cause:** `Fragments` restored JSON syntax only in a line with an opening brace.
- **Fix:** It does so too in a line that starts with a member, in `Row(name=...)`, and where the quotes are entities or
  typographic. A tab separates values.
- **Test:** `ExcludedValueTest.labelsMembersOfLinesWithoutOpeningBrace` and `valuesOfAWrappedRecordAreLabeled`; 7 of the 8 new cases
  failed without the fix.
- **Cost:** The first member of a later line counts as sensitive whatever its name, since it may be nested.
