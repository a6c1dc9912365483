# Upgrade orphans own values of floating-point subject

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** After an upgrade, a note of subject `42.0` left with a birth date that only a replaced file held.
- **Cause.** The subject now has the key of `42`, and the segments that cannot be rebuilt keep that of `420`.
- **Fix.** A search also tries the key of the subject as it is spelled (`ValueMatcher.Subject`). For a subject
  with an escape too, see `escaped-subject-loses-earlier-own-values.md`.
- **Test.** `SpellingTest.findsOwnValuesUnderTheSubjectKeyOfAnEarlierRelease`.
- **Cost.** One more hash for each record. As before the upgrade, subject `42.0` also loses the own values of `420`.
