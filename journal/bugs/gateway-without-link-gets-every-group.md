# gateway-without-link-gets-every-group

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** One gateway had no route to the link, and the other none to one trusted worker. No group was attached, and `ingest --wait` hung. A regression by [the fix](gateway-cut-from-workers-keeps-its-groups.md) for a hang that needed only one fault.
- **Cause:** `PoolState.attach` prefers a gateway without a fault, and `GatewayHealth` ignores the link.
- **Fix:** `GatewaySelector` tries a partly partitioned gateway after each healthy one has failed to attach the group, and keeps it.
- **Test:** `PoolStateTest.partitionedGatewayKeepsTheGroupsUntilTheOtherReachesTheLink`, which failed before the fix.
- **Cost:** The healthy gateway is retried after 1 minute, doubling to 16, and each retry discards the group's tasks.
