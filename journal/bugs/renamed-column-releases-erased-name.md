# renamed-column-releases-erased-name

- **Found by:** a tester (a model).
- **Showed as:** After a purge, a reload that renames a column sends the erased name that the column withheld.
- **Cause:** `KeptFields` knows a field by its column's name.
- **Fix:** A text that the earlier version withheld and never showed is kept wherever it occurs. Any other field is known by its position in an unchanged record, or by its subject
  and its column, where a new name stands for each name that is gone.
- **Test:** `WithheldFieldTest.anErasedNameStaysWithheldInAnotherLayout` and `aTextThatHasLeftIsKeptOnlyForItsSubject`. Both failed without the fix.
- **Cost:** A file that keeps fields is read twice. A new row with the text of a kept field is withheld too.
