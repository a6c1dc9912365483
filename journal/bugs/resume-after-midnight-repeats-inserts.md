# resume-after-midnight-repeats-inserts

- **Found by:** an independent tester, a model (the resume fixes).
- **Showed as:** A chain that logs the date and appends to a table ran again after midnight, and doubled its rows.
- **Cause:** Caused by the fix of resume-skips-changed-multi-stage-driver: the date recalled the driver, whose deleted intermediate output made both stages run.
- **Fix:** The marker of a chain that only appends outside leaves out the date and the whole environment, and a query does not prevent it. A changed file or named variable still recalls it.
- **Test:** The reproducer, for the date. `ResumeSideEffectsTest.chainThatAppendsToATableIsNotRepeatedAlthoughItsDriverHasAQuery` covers the same rule for a query; it was not run without the fix.
- **Cost:** None.
