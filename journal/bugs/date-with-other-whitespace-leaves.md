# date-with-other-whitespace-leaves

- **Found by:** a tester (a model), with a script.
- **Showed as:** `Jun  9 1941`, a date across a line break or with U+00A0, `6_18_1954` and `12,4th.04.1987` left beside the labeled date.
- **Cause:** `TypedValues.DATE` and its byte test took one ASCII separator.
- **Fix:** A text that may have a date first gets single spaces and ASCII dashes, and every field may have any of the separators.
- **Test:** `FormattedValueTest.dateMatchesInEveryFormat`, seen to fail without the fix.
- **Cost:** See [matching by value](../matching-by-value.md#cost).
