# required-projection-of-optional-column-succeeds

- **Found by:** a tester (a model).
- **Showed as:** A job whose Parquet projection required an optional column succeeded. It fails on Hadoop.
- **Cause:** The planner stripped null from the projection, and never compared its repetition with the file's.
- **Fix:** Each requested field, element, map key and map value is compared, and a stricter one keeps the job's own reader.
- **Test:** `AvroStandInLimitsTest.requiredProjectionOfOptionalFieldKeepsTheOwnReader`, against the real reader in seven positions.
- **Cost:** None.
