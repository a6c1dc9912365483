# reset-call-is-not-repeated

- **Found by:** a developer (a model), from a lead.
- **Showed as:** In a test only: a call failed with `CANCELLED` when the server's transport reset it, as it does after a
  keepalive timeout.
- **Cause:** `Failures.isUnreachable` took each `CANCELLED` for the caller's own.
- **Fix:** A reset stream counts as an unreachable peer.
- **Test:** `TransportTest.repeatsACallThatTheServersTransportResets`, which failed with that status without the fix.
- **Cost:** None.
