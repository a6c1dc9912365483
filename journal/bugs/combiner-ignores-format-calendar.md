# combiner-ignores-format-calendar

- **Found by:** an independent tester, a model, who read the earlier fixes.
- **Showed as:** A reducer that parses each value with a `SimpleDateFormat`, and reads `getCalendar()` after its loop,
  printed another value's date than the last.
- **Cause:** `parse` and `format` are modeled as reads, but write the format's calendar, and the code outside the loop was
  not restricted.
- **Fix:** They have that model only if every use of a date format that the reducer's classes reach is in
  `library-methods.txt`, and the job has no `TimeZone` of its own.
- **Test:** ReadsCalendarOfFormat and SharesCalendarWithFormat in `reducers.txt`. Both got a combiner without the fix.
- **Cost:** A reducer that formats dates in its loop, and calls any unlisted method of a format, gets ordered values.
