# Midnight timestamp hides date

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** Birth dates that were exported as timestamps with a zone, or in the US order, left in notes.
- **Cause.** The pattern for midnight accepted only `yyyy-MM-dd` with no zone or `Z`.
- **Fix.** It accepts any order, month names, 12 AM, compact timestamps and any zone.
- **Test.** `SpellingTest.findsAValueOfAnotherRecord`.
- **Cost.** The dictionary changes, so the upgrade runs again; `labeled-shares.md` has the withheld shares.
