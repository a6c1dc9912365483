# Named html entities hide names

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** Greek, Polish, Turkish and Hungarian names in named entities left.
- **Cause.** An entity outside a short list became a space.
- **Fix.** The unbescape library supplies the HTML5 table, and a field with an unknown entity is withheld. `\U` takes
  eight digits.
- **Test.** `SpellingTest.findsAValueOfAnotherRecord` and `withholdsTextThatItCannotDecode`.
- **Cost.** One more library. The dictionary changes, so the upgrade runs again; `labeled-shares.md` has the withheld
  shares.
