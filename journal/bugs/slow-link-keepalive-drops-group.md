# slow-link-keepalive-drops-group

- **Found by:** a tester, which is a model; its part was the link.
- **Symptom:** A large result on a slow link detached its group.
- **Cause:** The untrusted server's ping timed out behind the result.
- **Fix:** Untrusted servers wait 30 minutes for a ping's answer; heartbeats show liveness.
- **Tests:** `SlowLinkTest` (failed with the fix disabled).
- **Cost:** A dead connection's socket is freed later.
