# combiner-ignores-format-calendar

**Open.** Found by an independent tester, a model, who read the fixes. No fix has been tried yet. `OpenBugTest` runs its script, and expects it to fail.

- **Kind** wrong answer
- **Promise** P2, X1, X4
- **Trigger** A reducer parses each value with a `SimpleDateFormat` field, and reads `getCalendar()` after the loop. No fault.
- **Expected** The last value's date: `ER 1796256000000 1`.
- **Got** Another value's date: `ER 1797638400000 1`.
- **Cause** `ModeledMethods` lists `parse` and `format` as READS_OR_THROWS, but both write the format's calendar, and the code after the loop is not restricted.
- **Same mistake elsewhere** Observed: `format(Date)`. By reading: a calendar given to `setCalendar` in `setup`.
