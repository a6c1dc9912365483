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
- **Cost in time:** A tester measured `ingest --dry-run` on 400,000 rows with one punctuated sensitive column, on a loaded machine.
  CPU seconds rose from 7.9 to 42.4 for addresses, 6.2 to 20.8 for phone numbers, 6.3 to 18.4 for `Last, First`, and 17.7 to 30.1
  for timestamps. An ingest of 32 MB of addresses took 23.6 s instead of 7.4 s. Such values leave the byte path for `Spellings`.
- **Cost in withheld fields:** The date of a sensitive `Name,2026-04-21` enters the dictionary, so every public field with that date is
  withheld, which can be a whole column. This is kept: it may be a date of birth, and as a weaker item it would leave in other records.
- **Not covered:** Words between spaces only, as in `Ng and Wu`, need `match_words`. A part may leave in another subject's note.
