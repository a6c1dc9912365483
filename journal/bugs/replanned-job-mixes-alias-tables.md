# replanned-job-mixes-alias-tables

- **Found by:** a tester, which is a model; its part was faults under load.
- **Symptom:** After a failover and a new label, residues were expanded with the old alias table.
- **Cause:** Two comparisons of plans each checked a few fields.
- **Fix:** `JobPlans.areEquivalent` compares the whole plan, with a digest of the code that leaves.
- **Tests:** `ExactRecoveryTest.storeIsAdoptedOnlyUnderTheSamePlan` (failed with the fix disabled).
- **Cost:** A job whose plan changes in a failover maps again. `JobPlan` has a new field.
