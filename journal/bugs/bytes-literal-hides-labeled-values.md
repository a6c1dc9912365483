# bytes-literal-hides-labeled-values

- **Found by:** an independent tester, a model (labels).
- **Showed as:** Notes left with values that were labeled as `b'Quillfeather'`, `<![CDATA[Drevany]]>` or `.83719234E+08`.
- **Cause:** The wrapper counted as a word of the value, and a floating-point number needed a digit before its point.
- **Fix:** For the literal, see `program-literal-hides-name.md`. CDATA counts as markup, and the digit is optional.
- **Test:** Two cases of `SpellingTest.findsAValueOfAnotherRecord`, which failed before the fix.
- **Cost:** None.
