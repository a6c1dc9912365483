# escaped-subject-loses-earlier-own-values

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it in a unit test.
- **Showed as:** After an upgrade, the subject `42%2E0` did not find the own values that only a replaced file held. In
  current files it already matched `42`.
- **Cause:** The second release stored them under the key of `42.0`, and the search tried those of `42` and of the raw text.
- **Fix:** The second key is that of the subject with its escapes undone.
- **Test:** Two cases of `SpellingTest.findsOwnValuesUnderTheSubjectKeyOfAnEarlierRelease`, which failed before the fix.
- **Cost:** None.
