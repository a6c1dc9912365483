# second-exclusion-keeps-cached-splits

- **Found by:** a tester, which is a model; its part was the link.
- **Symptom:** Replayed splits from a twice-excluded worker's traces were reused.
- **Cause:** Their key held a hash of the revoked origins, which a second exclusion did not change.
- **Fix:** Each exclusion adds an origin of its own.
- **Tests:** `ExactRecoveryTest.eachExclusionOfAWorkerChangesTheKeyOfReplayedSplits` (failed with the fix disabled).
- **Cost:** One line in the revocation list for each exclusion. The script no longer reaches this cause, since its faulty worker is now refused.
