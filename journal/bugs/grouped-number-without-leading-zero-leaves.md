# grouped-number-without-leading-zero-leaves

- **Found by:** a tester (a model), with a script.
- **Showed as:** `041-00-3110` left beside the labeled integer `41003110`, and the converse, even in one record.
- **Cause:** Leading zeros were removed only from a number of one token.
- **Fix:** `Identifiers` gives a grouped value without its zeros, and both searches skip the zeros of a first group.
- **Test:** `FormattedValueTest.numberMatchesWithAnyLeadingZeros`, seen to fail without the fix.
- **Cost:** See [matching by value](../matching-by-value.md#cost).
