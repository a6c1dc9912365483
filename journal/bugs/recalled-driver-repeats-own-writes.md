# recalled-driver-repeats-own-writes

- **Found by:** a tester, a model.
- **Showed as:** **Open.** A driver appends a line to a local file, or inserts a row, and fails. The resume succeeds with that line or row twice.
- **Cause:** A resume calls `main` from its start, and nothing undoes the driver's own writes outside the cluster.
- **Fix:** Needless calls of succeeded drivers were removed. Refusing every repeated write was rejected by counterexample: a driver that logs its start to a table or a file makes the same calls, and could never be resumed.
- **Test:** `OpenBugTest` runs its script, and expects it to fail.
- **Cost:** None.
