# unknown-link-bytes-reported-as-zero

- **Found by:** an independent tester, a model (the link).
- **Showed as:** `cordon_link_bytes_total` fell to 0 while the gateways were down.
- **Cause:** It summed the gateways that had reported.
- **Fix:** There is no sample until each has. `link status` says which it leaves out; a deployed `cluster status` still prints the partial sum.
- **Test:** `WebServerTest.linkTotalsHaveNoSampleUntilEveryGatewayHasReported`. It uses a new field, so it could not be run without the fix.
- **Cost:** None.
