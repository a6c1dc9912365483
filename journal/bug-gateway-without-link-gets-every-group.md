# gateway-without-link-gets-every-group

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** One gateway had no route to the link, and the other none to one trusted worker. No group was attached, and `ingest --wait` hung. A regression by [the fix](bug-gateway-cut-from-workers-keeps-its-groups.md) for a hang that needed only one fault.
- **Cause:** `PoolState.attach` prefers a gateway without a fault, and `GatewayHealth` ignores the link.
- **Fix:** **Open;** none was tried. After a failed attachment to each gateway without a fault, a partitioned one should be tried and kept.
- **Test:** `OpenBugTest` runs the script, and expects it to fail.
- **Cost:** None.
