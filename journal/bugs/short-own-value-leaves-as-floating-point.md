# Short own value leaves as floating point

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** A public field `2139.0` left although its record had the sensitive ZIP code `02139`.
- **Cause.** A number of 3 or 4 digits counts only as the whole field, and the fraction was a second token.
- **Fix.** `OwnValues` lets a fraction of zeros follow. The subjects `1e+05` and `9,046.00` are also read as integers.
- **Test.** `SpellingTest.withholdsShortValuesFromTheirSubject` and `equatesTheSpellingsOfASubject`.
- **Cost.** An amount such as `120.00` is withheld where its record has the labeled value `120`.
