# comma-list-of-numeric-codes-labels-no-item

Open. Found by a tester, which is a model. No fix has been tried. Its script is in `cordon-tests/src/test/open-bugs`. The tester's report:

- **Kind**: leak. **Promise**: P1, L3; ingest.md: "The items of a labeled list are own values too ... A list ... has commas between codes."
- **Trigger**: plain use. A sensitive field holds `GROUP_CONCAT`'s default output of ICD-9 codes (`250.13,401.97`), CPT codes (`99213,93017`), six-digit MRNs or lower-case codes; or ICD-10 codes with a trailing comma or an `NA`.
- **Expected**: the own record's note with one of these codes is withheld. **Got**: 7 of 7 notes are on the untrusted worker.
- **Cause**: `PossibleValues.listItems` requires `allMatch(CODE)`, and `CODE` needs an upper-case letter or 7 characters. One other item, even an empty one, discards the whole list.
- **Same mistake elsewhere** (seen once): `(618) 555-0124, (618) 555-0178`; `Ng;Wu` (items under 3 characters are dropped, although an own value counts from 2 letters); `AT&T;Q76.43` (taken for an entity); a Python tuple, SQL's `ARRAY['a','b']`, NumPy's `[73819234 73819777]`. Single capitalized names in `Quillfeather;Drevany` do not enter the dictionary.
- **Repeats**: 2 of 2 runs; the control exits with 0.
