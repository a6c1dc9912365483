# revoked-detached-run-is-reported-as-continuing

- **Found by:** a tester, a model.
- **Showed as:** After a revocation, `batch --detach` said for ten minutes that the run goes on, although no process could start.
- **Cause:** The client judged only by the run's silence.
- **Fix:** The leader's listing marks a run whose delegation is revoked or has expired. That run is interrupted, and a repeated command resumes it.
- **Test:** `DetachedBatchTest.runOfARevokedCertificateIsNotReportedAsContinuing`. It was not run without the fix. The tester's script passes.
- **Cost:** None.
