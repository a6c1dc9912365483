# resumed-chain-empties-output-of-archived-input

Open. Found by a tester, which is a model. No fix has been tried. Its script is in `cordon-tests/src/test/open-bugs`. The tester's report:

- **Kind**: loss, wrong answer. **Promise**: C10, P3, C7.
- **Trigger**: a driver runs job 1, moves the files of its input directory to an archive, and then fails (here the input of job 2 is late; any failure or a killed client after the move should do). The documented `batch --resume` follows.
- **Expected**: job 1's committed output stays: its result is returned, or the driver fails, as on Hadoop ("Output directory already exists"). The driver never deletes that directory.
- **Got**: exit status 0; job 1 runs on the empty directory and its commit replaces the day's output with an empty part file; job 2's report is empty too.
- **Cause**: `DriverInputs.hasChangedInput` is stored only in a `CompletionMarker`, that is, only if the driver succeeded. `JobTable.isReusable` sees another stage key and takes the driver's own move for a correction. Incomplete fix of resume-repeats-driver-that-moved-its-files.
- **Same mistake elsewhere** (by reading): a driver that has swapped new totals into place and then fails adds the day again.
- **Repeats**: 2 of 2 runs; the control exits with 0.
