# session-reset-offloads-changed-block

- **Found by:** a tester (a model).
- **Showed as:** After one reset of the workers' connections, the untrusted pool was asked for exactly the block whose withheld field had changed. No value left.
- **Cause:** The slice of a lost task became pending in both pools, although it was barred from the untrusted one. The worker's other slices were adopted with its store.
- **Fix:** When the worker returns with its store, or had stored nothing, such slices stay inside. If the store is lost, all its slices are requested alike, as before.
- **Test:** `ExactRecoveryTest.blockThatStaysInsideIsNotRequestedAgainAfterALostSession`.
  What is new there failed without the fix.
- **Cost:** None.
