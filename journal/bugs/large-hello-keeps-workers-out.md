# large-hello-keeps-workers-out

- **Found by:** a tester, which is a model; its part was core.
- **Symptom:** After a failover, workers could not send their hello within 5 s, and never rejoined.
- **Cause:** It held each job's whole plan with its tables.
- **Fix:** A hello holds summaries without code, which the leader completes from the new plan. A worker allows a second for each MiB of its hello, and the leader answers each plan with a heartbeat.
- **Tests:** `ExactRecoveryTest.restartedPlanIsRebuiltFromTheSummaryInAHello` (failed with the fix disabled).
- **Cost:** A restarted job whose code has changed in the failover starts again inside, uncached. Held partials' samples are still in the hello.
