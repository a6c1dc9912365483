# stand-in-strings-have-other-identity

- **Found by:** testers (models), in three cases.
- **Showed as:** `text != ""` on an empty Avro string, `text == ""` on an empty Parquet string, and `!=` on equal strings of a Parquet dictionary each gave the opposite of Hadoop's answer.
- **Cause:** `Guards.isSameObject` answered as for the pieces of `String.split`. Where it gave up, or the first block differed, the "unmodified" classes decided, and those still had the stand-ins.
- **Fix:** On typed records, `==` of two empty strings, or of two objects that a reader might share, abandons the run. [Stand-ins never decide](../own-reader-decides.md): the job restarts with its own reader.
- **Test:** `AvroStandInLimitsTest.identityOfEqualValuesIsLeftToTheOwnReader` and `TaskRunnerTest.standInsNeverDecideAgainstTheOwnReader`.
- **Cost:** Such a job maps by split. One whose compared strings always differ still leaves.
