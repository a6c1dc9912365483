# column-named-member1-refuses-added-column

- **Found by:** a tester (a model).
- **Showed as:** If a policy names plain columns such as `member1`, a later file that adds one is refused.
- **Cause:** `PositionalFields` takes them for a union's branches. It is a regression of that check.
- **Fix:** Only a struct that has `member0`, and no field but branches and a tag, is a union. The stored type cannot say more, and converters write unions to Parquet in that form.
- **Test:** `PositionalFieldsTest`. It failed without the fix.
- **Cost:** None.
