# Short own value leaves in own record

- **Found by** a tester, which is a model; its part was earlier suspicions.
- **Symptom.** A 4-digit record number, an age of 97 and the blood group `O+` left in their own records.
- **Cause.** Own values had a minimum length, and every short number in a `public` field counted as an amount.
- **Fix.** In a `scan` field every own value counts. In a `public` field the subject counts, and other short values by
  the table in `docs/ingest.md`. A single letter or digit still does not count there, nor two digits in a field without
  a word: withholding every flag that equals a labeled flag would show the labeled one by those that remain.
- **Test.** `SpellingTest.withholdsShortValuesFromTheirSubject` and `withholdsAShortSubjectFromItsPublicFields`.
  `MatchingTest` had asserted that `room 4711` leaves in the subject's public field, and now asserts that for a bare
  `4711` only.
- **Cost.** The dictionary changes, so the upgrade runs again; `labeled-shares.md` has the withheld shares.
