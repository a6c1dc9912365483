# gateway-without-route-shown-up

- **Found by:** a tester, a model, by reading.
- **Showed as:** `cluster status` showed a gateway with no route to the link as `UP`, so an operator could stop the only working one.
- **Cause:** Only an attachment used the link, and the groups had moved to another gateway.
- **Fix:** A gateway without a group probes the leader of a group that another gateway serves, and is `RECOVERING` after two failures. Nothing is probed while the link is closed, or the pool is suspended, down or absent. A route that all gateways lack looks like a pool that is down.
- **Test:** `PoolStateTest.gatewayWithoutARouteIsRecoveringUntilItsProbeSucceeds` and `gatewaysAreUpAndProbeNothingWhileThePoolIsDown`. They were not run without the fix.
- **Cost:** A TLS handshake and an empty request cross the link every 30 s for each gateway without a group.
