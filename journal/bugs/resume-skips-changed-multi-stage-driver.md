# resume-skips-changed-multi-stage-driver

- **Found by:** an independent tester, a model (reuse).
- **Showed as:** A resume skipped a chain whose `-conf` file, local input, flag directory or nested output had changed.
- **Cause:** The marker missed those dependencies.
- **Fix:** It now holds the local files that the arguments name or the driver's calls are given, variables, properties, the date, directory statuses, whole written trees, and what tasks read and wrote. A read that cannot be checked again, such as a query, prevents a marker unless the driver also changes another system.
- **Test:** `ResumeTest.resumeAfterAnyChangeEqualsANewRunAndRepeatsNothingOtherwise` (`chain`)
- **Cost:** Local files are compared by length and time, so a resume from another client may call a driver again; its jobs are then matched one by one.
