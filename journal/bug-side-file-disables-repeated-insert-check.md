# side-file-disables-repeated-insert-check

Open. Found by a tester, which is a model. No fix has been tried. Its script is in `cordon-tests/src/test/open-bugs`. The tester's report:

- **Kind**: wrong answer (duplicate database rows). **Promise**: C10; commands.md: a job that "has written there and has not failed, and only its settings ... differ: the driver fails".
- **Trigger**: a `DBOutputFormat` driver sets a load timestamp, and its reducer also writes one cluster file (a summary, or rejected rows). A resume for an unrelated failure.
- **Expected**: 2 rows; the driver is refused, as it is in the control. **Got**: 4 rows and exit status 0.
- **Cause**: `ExternalJobs.validateRepetition` returns if `earlier.getPathStatesList()` has any written path. That exemption is meant for unknown output formats that only write cluster files, but also covers jobs with a recorded JDBC write.
- **Repeats**: 2 of 2 runs; the control exits with 0.
