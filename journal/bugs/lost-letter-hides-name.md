# lost-letter-hides-name

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it in a unit test.
- **Showed as:** A note with `Muñoz` left although `Mu�oz` or `Mu?oz` was labeled, and a note with `Mu?oz` although `Muñoz`
  was.
- **Cause:** Matching drops the replacement as punctuation, and folds the intact letter to its base.
- **Fix:** `Escapes.maskLetters` gives such words one more spelling, with a placeholder for lost letters and another for
  accented ones. Values have them swapped, so `Müller` does not match `Möller`. Dropping accented letters instead would have
  matched `Fran` in `François`.
- **Test:** `SpellingTest.findsAValueOfAnotherRecord`, whose last five cases failed before the fix, and
  `aLostLetterMatchesOnlyAnAccentedOne`.
- **Cost:** An accented value has twice the entries. A field with an accent or a question mark is searched twice; this was
  not timed.
- **Not covered:** Words with fewer than two ASCII letters, and the unaccented `Munoz` for a labeled `Mu?oz`, which is a
  misspelling of it.
