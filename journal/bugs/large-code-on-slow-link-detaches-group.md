# large-code-on-slow-link-detaches-group

- **Found by:** an independent tester, a model.
- **Showed as:** With a lookup table of 1.8 MB on a link of 1 Mbit/s, the group was detached every 8 s, and no row was mapped outside.
- **Cause:** The gateway's heartbeats waited behind the code, and the group's leader counted only complete commands as liveness.
- **Fix:** Any bytes on the control stream's socket count. No message has changed.
- **Test:** `UntrustedPoolTest.codeThatTakesLongerThanTheGatewayTimeoutCrossesOnce`, which failed without the fix. The tester's script passes.
- **Cost:** none. Other commands still wait behind the code, so an upload's cancellation that waits for 30 s detaches the group once.
