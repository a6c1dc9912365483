# undetected-second-header-swaps-columns

- **Found by:** an independent tester, a model (labels).
- **Showed as:** Names of a second export left in a public column.
- **Cause:** A line with a field that starts with a digit was never a header, and that includes a header joined to the last record.
- **Fix:** `RepeatedHeaders` weighs each field: names that stand where numbers were, or that swap columns, show a header. It also reads the surplus fields of a joined line. A second header with no known name is still found only if it moves a column's shape.
- **Test:** `AmbiguousFileTest.aSecondHeaderIsFoundWithoutATerminatorAndWithNumbers`
- **Cost:** A dry run of 228 MB of the benchmark's data took 32 and 37 s of CPU against 31 and 34 s, on a loaded machine.
