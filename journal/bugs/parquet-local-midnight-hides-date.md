# parquet-local-midnight-hides-date

- **Found by:** an independent tester, a model (labels).
- **Showed as:** A birth date at local midnight was printed as `1944-03-14T04:00:00Z`, and the record's own note with that
  date left. So did notes for `1957-03-14Z`.
- **Cause:** Only a time of zeros counted as midnight.
- **Fix:** An instant in UTC at 0, 15 or 30 minutes past an hour also stands for each date whose midnight it is in some zone.
  Those dates are own values only: as dictionary values, one column of appointments would withhold every date of the cluster.
  A date with a zone is the date.
- **Test:** `SpellingTest.withholdsWhatAValueMayStandForFromItsSubjectOnly`, and three cases of `findsAValueOfAnotherRecord`.
  Those three failed before the fix. The instants failed in an earlier form of the test, which used another subject.
- **Cost:** A subject's public date is withheld if a labeled instant of that form falls on it, or on the evening before.
- **Not covered:** The date in another person's record, as for `common_values`; such a time without a zone.
