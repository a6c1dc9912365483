# localized-midnight-hides-date

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it in a unit test.
- **Showed as:** A note with `3/26/1961` left although `3/26/1961, 12:00 a.m.` was labeled.
- **Cause:** The pattern of midnight knew only `AM`, and no word between date and time.
- **Fix:** It also takes `a.m.`, `a. m.`, a word of up to three letters such as `at`, and the Chinese, Japanese and Korean
  markers.
- **Test:** Five cases of `SpellingTest.findsAValueOfAnotherRecord`, which failed before the fix.
- **Cost:** None.
