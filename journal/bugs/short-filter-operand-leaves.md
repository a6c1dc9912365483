# short-filter-operand-leaves

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it in a unit test.
- **Showed as:** Behind a condition that no probed row met, a mapper sent the prefix `"296"` that it compared through
  `charAt`, the characters of `charAt(0) == 'Q'`, and 3-digit codes that it compared with a parsed sensitive field.
- **Cause:** `FilterSearch` judged a text without letters as a number, and took every number of up to three significant
  digits for an ordinary constant.
- **Fix:** A text counts as a text, however it is compared. With a column that is known to be sensitive, so does the code of
  a letter or digit and any number from 128 on, less the bounds of a character class. With an unresolved column, a test for
  equality with a number from 128 to 999 counts.
- **Test:** `IndirectFiltersTest.prefixWithoutLettersStaysInside` and
  `shortCodeThatIsComparedWithASensitiveColumnStaysInside`; all 11 cases failed before the fix.
- **Cost:** See `leads-code-check.md`.
- **Not covered:** Numbers below 48, and single characters that meet an unresolved column: every parser compares those.
