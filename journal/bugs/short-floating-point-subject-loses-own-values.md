# Short floating point subject loses own values

- **Found by** a tester, which is a model; its part was real use.
- **Symptom.** The notes of subject `1042.0` left with the name of subject `1042`.
- **Cause.** A fraction of zeros was dropped only after five digits.
- **Fix.** `Escapes.decodeSubject` gives a subject one form. An own value that is a number also counts without its
  fraction of zeros and with any leading zeros.
- **Test.** `SpellingTest.equatesTheSpellingsOfASubject` and `withholdsShortValuesFromTheirSubject`.
- **Cost.** The dictionary changes, so the upgrade runs again; `labeled-shares.md` has the withheld shares.
