# resume-ignores-result-of-subprocess

- **Found by:** a tester, a model.
- **Showed as:** A resume called a driver "unchanged" after the source that its subprocess reads was corrected.
- **Cause:** The rule ignored unverifiable reads for a driver with an effect, and every effect counted as such a read.
- **Fix:** The resume refuses it. So that a plain load or a local write is still skipped, only a subprocess, a connection or a native library that is not a JDBC driver's, SQL that reads, and a task's read outside the cluster count.
- **Test:** `ResumeSideEffectsTest.driverThatReadsAUrlOrASubprocessIsCalledAgainOnlyOnRequest`, which now requires the refusal, and `DriverCallsTest.statementThatReadsRowsIsAnUnverifiableRead`.
- **Cost:** Each resume of a run with such a driver needs `--skip` or `--rerun`, and a detached run that fails over leaves it, and the drivers after it, to its user.
