# record-without-digits-refused-as-header

- **Found by:** a tester (a model) of the labeling fixes.
- **Showed as:** Valid CSV files were refused for a second header, because one record had no digit.
- **Cause:** `RepeatedHeaders.replacesNumbers` took any new words in place of numbers for names.
- **Fix:** Under that rule, a line is a record if it has a mail address, or if each replaced number is a marker such as `N/A`,
  or a code of its column's fixed length, where another record has such a code without digits.
- **Test:** `HeaderEvidenceTest.distinguishesRecordWithoutDigitsFromRenamedHeader`, which also checks that similar headers are refused.
- **Cost:** This rule misses a header in which every column of numbers has a name of that form.
- **Not covered:** Lines with other new words in place of several numbers may be headers, and still need `single_header`.
