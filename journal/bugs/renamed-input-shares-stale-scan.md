# renamed-input-shares-stale-scan

- **Found by:** a tester, which is a model; its part was faults under load.
- **Symptom:** After a rename of an input, jobs failed and the coordinators halted in turn.
- **Cause:** Scans were shared by file version alone, and any error of the scheduler halted the process.
- **Fix:** A scan's key has the paths. After an error the leader rebuilds its scheduler from the workers' stores, and fails the job that caused it; if none is known, a second error within a minute fails the newest job.
- **Tests:** `FaultContainmentTest.renamedInputGetsAScanOfItsOwn` and `errorOfTheSchedulerFailsOnlyTheJobThatCausedIt` (failed with the fix disabled).
- **Cost:** A rebuild costs the other jobs what a failover does.
