# number-before-date-hides-birth-date

- **Found by:** a tester (a model), as a regression of an unreleased fix.
- **Showed as:** A birth date left in `bed 12, Oct 18 97`, and in `1935 Oct 15 09:30 wt 3400 g`.
- **Cause:** Wider separators made `12, Oct 18` a date, and only one of two overlapping dates was kept. Four digits after a time replaced the year.
- **Fix:** `TypedValues` also searches each overlapping date, and the text with its year unmoved.
- **Test:** `FormattedValueTest.dateMatchesBesideNumbersThatFormAnother`.
- **Cost:** Up to four short spellings more for a text with overlapping dates; not timed.
