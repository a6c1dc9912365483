# list-items-skip-decoding

Open. Found by a tester, which is a model. No fix has been tried. Its script is in `cordon-tests/src/test/open-bugs`. The tester's report:

- **Kind**: leak. **Promise**: P1, L3, L5; ingest.md: items of a labeled list are own values, and values are matched after undoing notations "in any order and depth".
- **Trigger**: a sensitive CSV field holds a JSON object or array with a date as a midnight timestamp (JavaScript's `JSON.stringify`), a Python list as pandas saves it (`[np.int64(53819234), ...]` under NumPy 2, `[Decimal('..')]`, `[4837.0, ...]`), or names of which the note has lost an accent.
- **Expected**: the own record's note is withheld, as it is when the item is the whole field. **Got**: 7 of 7 notes are on the untrusted worker.
- **Cause**: `Spellings.addDecodings` returns at once for a result of `PossibleValues` ("not decoded further"). The whole-field decodings (`LITERAL`, midnight, `WHOLE_NUMBER`, instants) therefore never see an item, and masked letters are not split into items.
- **Repeats**: 2 of 2 runs; the control exits with 0.
