# phone-with-country-code-leaves

- **Found by:** a tester (a model), with a script.
- **Showed as:** `(617) 555-0131` left beside the labeled `+16175550131`, `7000005` beside `MRN7000005`, and `02141` beside `02141-4307`.
- **Cause:** A copy had to contain the whole value.
- **Fix:** `Identifiers` removes letters, a country code, an extension or a suffix from a labeled number.
- **Test:** `FormattedValueTest.phoneNumberMatchesInEveryFormat`, with libphonenumber's formats of 13 countries, and `copyIsWithheldWhereItIsNoChanceMatch`, seen to fail without the fix.
- **Cost:** See [matching by value](../matching-by-value.md#cost).
- **Not covered:** A labeled national number of under 9 digits, in a copy that joins the country code to it.
