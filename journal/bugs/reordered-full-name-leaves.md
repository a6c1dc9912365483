# reordered-full-name-leaves

- **Found by:** a tester (a model), with a script.
- **Showed as:** `Quillfeather, Tobiah` left beside the labeled `Tobiah Quillfeather`, and so did either word in that patient's own notes unless the policy had `match_words`.
- **Cause:** A name was one value, which matched only whole and in its order.
- **Fix:** Each word of a value that has the form of a name is an own value. The dictionary holds each pair of its words without their order, each word after a title, and the pairs of adjacent `sensitive` columns.
- **Test:** `FormattedValueTest.nameMatchesWithItsWordsInAnyOrder`, `nameInTwoColumnsIsWithheldFromPublicFieldsOfOtherSubjects` and `copyIsWithheldWhereItIsNoChanceMatch`, seen to fail without the fix.
- **Cost:** See [matching by value](../matching-by-value.md#cost).
