# second-header-after-empty-export-leaks

- **Found by:** a tester (a model), with a script.
- **Showed as:** A renamed, reordered header was accepted directly after the first header, or after more than three rows of placeholders, and the moved record numbers left.
- **Cause:** Only earlier records gave the domains, and earlier rows of words excused any later one.
- **Fix:** The later records give the domains when there is no earlier one. The exemption for usual rows of words is removed: such a row passes on evidence of its own, which is a placeholder, a known value or the order of the next records.
- **Test:** `HeaderEvidenceTest.refusesRenamedHeaderAfterEmptyExportOrPlaceholders`, seen to fail without the fix.
- **Cost:** A valid file is refused if its first record has a word in every column of numbers, and no value that the next 20 repeat. `DomainTest` had such a file, which now needs `single_header`.
- **Not covered:** An earlier export of words alone, whose records are the same bytes as a header.
- **A regression of the fix:** It refused a small public lookup table whose first record had only words, which `SetupInputsTest` showed. The rule for a first record now applies only if the columns differ in class.
