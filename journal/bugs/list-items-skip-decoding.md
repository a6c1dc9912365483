# list-items-skip-decoding

- **Found by:** a tester (a model) of ingest and labeling.
- **Showed as:** A sensitive field held `{"dob":"1952-07-19T00:00:00.000Z"}`, `[np.int64(53819234), ...]`, `[4837.0, ...]` or a list
  of accented names, and the record's note with the plain date, number or `Mu?ozar` left: 7 of 7.
- **Cause:** `Spellings` did not decode an item further, so the decodings of a whole field never saw one.
- **Fix:** An item is a spelling like any other: it is decoded, masked and cut again, and its results keep its origin. Each item
  raises the limit on decodings, so that a long list is decoded to its end.
- **Test:** `SpellingTest.labelsTheItemsOfAList` and `decodesEveryItemOfALongList`, seen to fail without the fix. The tester's
  script passes.
- **Cost:** Included in that of `comma-list-of-numeric-codes-labels-no-item.md`.
