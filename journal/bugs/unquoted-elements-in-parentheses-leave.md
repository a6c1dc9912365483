# unquoted-elements-in-parentheses-leave

- **Found by:** a tester (a model) of the clients.
- **Showed as:** Elements of a labeled `List(48213977, 48213911)`, `Kin(name=Zorvath)` or `{mrn -> 60435199}` left in other subjects' notes.
- **Cause:** An unquoted element included parentheses and the type's name, and `->` separated nothing.
- **Fix:** `ListItems` reads a collection once more with its parentheses as brackets, and splits map entries with any key. It
  also reads collections that are quoted as a whole, or truncated.
- **Test:** `SpellingTest.labelsTheItemsOfAList`, seen to fail without the fix.
- **Cost:** None on the benchmark's data; see `labeled-shares.md`.
- **Not covered:** A word directly before a parenthesis, as in `Drevany(wife)`, counts as a type's name, which is only an own value.
