# orc-decimal-rounded-to-declared-scale

- **Found by:** a tester (a model).
- **Showed as:** An ORC decimal with more fraction digits than its column declares reached the mapper rounded.
- **Cause:** ORC stores a scale with each value, and the decoder spelled each with the column's.
- **Fix:** The table has all digits. An earlier table has no mark `orc.regular-values` and may be rounded, so a job that includes its decimals uses its own reader.
- **Test:** `DifferentialOrcTest.decimalKeepsTheDigitsBeyondItsColumnsScale`, with three versions of ORC.
- **Cost:** Such jobs stay inside until the file is ingested again. `RowInputFormat` and the dictionary keep the rounded text until then.
