# parser-returning-array-stays-inside

- **Found by:** a tester (a model), as a regression of the fixes for leaked filter operands. No release has it.
- **Showed as:** A filter on a public column kept the map stage inside if the array came from `toArray`, `Arrays.copyOf` or a stream.
- **Cause:** An element of such an array kept the source container among its origins, and so got `MULTI_COLUMN` back.
- **Fix:** An element of a `String[]`, which `StringArrays` infers, refers to no container. The result of a call that lets the row
  shift the elements, such as a stream's `filter`, `removeIf` or `skip` with a computed count, is `ROW_SELECTED`.
- **Test:** `FilterPrecisionTest.filterOnAPublicElementOfACopiedArrayLeaves` and `operandStaysInsideIfTheElementMayBeSensitive`.
- **Cost:** An operand of `fields[fields.length - 1]` stays inside, since the row decides which column that is.
