# stalled-pool-maps-two-blocks-a-minute

- **Found by:** a tester, which is a model; its part was the link.
- **Symptom:** Under `--placement untrusted`, a pool with stalled storage let two blocks a minute pass.
- **Cause:** A timeout was not recorded against the group.
- **Fix:** A group, or the whole pool, that returns nothing during an overdue task counts as lost for 2 minutes, doubling.
- **Tests:** `FaultContainmentTest.stalledPoolCostsAForcedJobOneTimeout` (failed with the fix disabled).
- **Cost:** A pool that recovers idles until the delay ends. The projected finish during the first minute is unchanged.
