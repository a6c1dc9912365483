# worker-cut-from-gateways-discards-results

- **Found by:** a tester (a model).
- **Showed as:** A trusted worker that reaches no gateway still gets untrusted results, which are then mapped inside. The output is exact.
- **Cause:** `UntrustedResults.fetchResult` reports a failed connection as an unusable result, so the worker is never avoided.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/worker-cut-from-gateways-discards-results`, which is expected to fail.
