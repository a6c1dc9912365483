# second-header-swaps-columns-of-words

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it in a unit test.
- **Showed as:** After `encounter,unit,patient` in a file with the header `visit,name,ward`, names were read as the public
  `ward`.
- **Cause:** A header without a known name was found only if a number or code moved to another column.
- **Fix:** A line of words after a record with a number is a header too if, in each of the next two or three records, a
  sensitive column has an earlier value of a column that may leave, and that column has a new one.
- **Test:** `HeaderEvidenceTest.refusesAHeaderOfOtherNamesThatSwapsColumnsOfWords`; the file was accepted before the fix.
- **Cost:** Each line without a number or an empty field makes the next record be parsed again.
- **Not covered:** A header that shares no name with the first, in a table with no number or code, or whose swapped columns
  never repeat a value. No rule was found that tells it from a record.
