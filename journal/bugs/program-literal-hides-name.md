# program-literal-hides-name

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it in a unit test.
- **Showed as:** A note with `Zelda Quill` left although `b'Zelda Quill'` was labeled, as Python writes bytes to a CSV file.
  So did a public field `b'Vornquist'`, and own values of the subject `b'42'`.
- **Cause:** The prefix counted as a word of the value.
- **Fix:** `Escapes.decodeLiteral` unwraps a field that is one literal, also `u'..'`, `Timestamp('..')`, `np.int64(..)`,
  `Some(..)` and `Optional[..]`. Subjects are unwrapped too, and lose `_x0020_` escapes.
- **Test:** Ten cases of `SpellingTest.findsAValueOfAnotherRecord`, two of `equatesTheSpellingsOfASubject`, and
  `withholdsAPublicFieldThatIsALiteralOfAValue`. All failed before the fix.
- **Cost:** A field that ends with a quote or a bracket takes the slower path.
