# lost-letter-hides-unaccented-name

- **Found by:** a tester (a model), with a script.
- **Showed as:** `Munoz` left beside the labeled `Mu?oz`. By reading, so did `TRỊNH` in misread UTF-8 whose case was changed, and the date of a local midnight that was exported in UTC without a zone.
- **Cause:** A lost letter matched only an accented one. A later byte of three has two cases too, and an instant needed a zone.
- **Fix:** `Escapes.fillLetters` tries the 16 letters and digraphs that people type for an accented one, on both sides. The misread text is undecodable, and the dates of such a timestamp count in its subject's `scan` fields.
- **Test:** Five rows of `FormattedValueTest.copyIsWithheldWhereItIsNoChanceMatch`, and one each of `SpellingTest.findsAValueInMisdecodedTextWhoseCaseWasChanged` and `withholdsWhatAValueMayStandForFromItsSubjectOnly`, seen to fail without the fix.
- **Cost:** A text with `?` between two letters is searched 16 more times. A value has 16 more spellings for one lost letter, and 256 for more.
