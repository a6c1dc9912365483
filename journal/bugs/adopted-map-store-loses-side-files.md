# adopted-map-store-loses-side-files

- **Found by:** a tester, a model.
- **Showed as:** A worker was paused until its map task's retry had started, and the leader was killed. The job succeeded without that task's file outside the output directory.
- **Cause:** The retry had undone the file. The new leader then adopted the returning worker's store, and cancelled the retry.
- **Fix:** No store is adopted whose map tasks may have side effects.
- **Test:** the last case of `ExactRecoveryTest.storeIsAdoptedOnlyUnderTheSamePlan`, which failed without the fix.
- **Cost:** Such a job maps every split again after a leader change.
