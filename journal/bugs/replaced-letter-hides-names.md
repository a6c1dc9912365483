# replaced-letter-hides-names

- **Found by:** an independent tester, a model (labels).
- **Showed as:** Notes left with a name whose accented letters were `?` or U+FFFD on one side, R's `<U+00FC>` or `<fc>`,
  HL7's `\XFC\`, or UTF-8 read as Mac Roman or code page 437; and with a Latin-1 name that a Parquet file held as binary.
- **Cause:** `Escapes` knew none of these notations.
- **Fix:** For lost letters, see `lost-letter-hides-name.md`. `Escapes.decodeEnclosed` and `CodePage` undo the others.
  `PossibleValues` reads a hexadecimal value as windows-1252 too. That reading enters the dictionary only with 6 letters,
  since a million short hexadecimal IDs would spell most short words.
- **Test:** `SpellingTest`: `findsAValueOfAnotherRecord`, `findsAValueInTextThatWasReadInAnotherCodePage` and
  `findsATextOfWindows1252ThatAParquetFileHoldsAsBinary`. Their new cases failed before the fix.
- **Cost:** Three more regular expressions run on each field that is not ASCII; this was not timed.
