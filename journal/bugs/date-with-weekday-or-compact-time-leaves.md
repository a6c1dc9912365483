# date-with-weekday-or-compact-time-leaves

- **Found by:** a tester (a model), with a script.
- **Showed as:** A date in the notation of `java.util.Date`, JavaScript or HL7 matched no other spelling.
- **Cause:** The year had to follow the day, a value had to start with its date, and a compact date had exactly 8 digits.
- **Fix:** `TypedValues.normalizeDates` removes a weekday, moves a time behind the year and separates a compact timestamp, in values and texts alike.
- **Test:** `FormattedValueTest.dateMatchesInEveryFormat` and `timestampMatchesInEveryFormat`, seen to fail without the fix.
- **Cost:** See [matching by value](../matching-by-value.md#cost).
- **Not covered:** Names of months in other languages, and six digits without a separator.
