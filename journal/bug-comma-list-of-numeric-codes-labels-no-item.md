# comma-list-of-numeric-codes-labels-no-item

- **Found by:** a tester (a model) of ingest and labeling.
- **Showed as:** A sensitive field held `250.13,401.97`, `99213,93017` or `Q84.44,NA`, and the record's note with one of these
  codes left: 7 of 7. So did the items of `Ng;Wu`, `AT&T;Q76.43`, tuples, `ARRAY['a','b']` and NumPy's `[73819234 73819777]`.
- **Cause:** A value had items only if all of it matched one of three syntaxes, so each other syntax, and one odd item, failed open.
- **Fix:** `ListItems` cuts every labeled value at any punctuation, and takes the codes among its words. The syntax now decides
  only how far an item counts (`Reading.Origin`). The weakest kind, a part, is an own value in `scan` fields alone. As a full own
  value, the `MA` of an address or the date of a timestamp would withhold a whole public column.
  A first version put public dates of malformed records into the dictionary, since their pieces are joined with commas.
- **Test:** `SpellingTest.labelsTheItemsOfAList` and `aPublicFieldMayHoldAPartOfAValueButNoItem`, seen to fail without the fix.
  The tester's script passes.
- **Cost:** 10 to 20 µs for each labeled value with punctuation or with a code among words; see `labeled-shares.md` for the
  withheld shares. A part's entry for its subject has the flag `SHORT_VALUE`.
- **Not covered:** Words between spaces only, as in `Ng and Wu`, need `match_words`. A part may leave in another subject's note.
