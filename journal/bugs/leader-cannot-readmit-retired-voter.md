# leader-cannot-readmit-retired-voter

- **Found by:** a run of the project's CI.
- **Showed as:** A restarted coordinator never became `UP`. Each readmission failed in Ratis with "Found duplicated element".
- **Cause:** Inferred from the log: the leader was elected between the two configuration entries that retired the voter, and kept its appender for it.
- **Fix:** On that error the leader steps down.
- **Test:** `CoordinatorGroupTest.addsAndRetiresCoordinatorsAcrossAnOldDisk` showed it once. No test forces the race, so the fix was not seen to act.
- **Cost:** One election.
