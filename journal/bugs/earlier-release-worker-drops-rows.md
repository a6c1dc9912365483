# earlier-release-worker-drops-rows

- **Found by:** a tester, which is a model; its part was the link.
- **Symptom:** An untrusted worker of the first release dropped late-bound rows, and the cache kept them.
- **Cause:** No handshake had a version, and the residue's was not raised.
- **Fix:** Probes, members' and workers' hellos and gateways' heartbeats carry `ProtocolVersion`; a mismatch is refused and shown. A worker that rejoins is sampled again, and `--placement trusted` reuses no untrusted result.
- **Tests:** `OtherReleaseTest` and `ReuseTest` (not run without the fix; the script fails on the released build); `ExactRecoveryTest.workerIsComparedUntilAComparisonHasRunAndAgainAfterItsRestart` (failed with the fix disabled).
- **Cost:** Residues have version 2. A trusted job maps blocks again that were cached from outside. `cluster status` still shows a refused trusted worker as `UP`; reports and the leader's log name it.
