# padded-identifier-leaves-in-other-record

- **Found by:** a tester (a model), with a script.
- **Showed as:** A mother's record number left in her newborn's note with more or fewer leading zeros.
- **Cause:** The unpadded number was only an own value, and a padded token was looked up only as one.
- **Fix:** The significant digits of an ID have a key of their own in the dictionary, and a padded number is also looked up as a value.
- **Test:** `FormattedValueTest.numberMatchesWithAnyLeadingZeros` and `copyIsWithheldWhereItIsNoChanceMatch`, seen to fail without the fix.
- **Cost:** See [matching by value](../matching-by-value.md#cost).
- **Not covered:** Under 6 significant digits, in other subjects' records.
