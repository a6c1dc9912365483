# permanent-task-errors-retry-forever

- **Found by:** a tester, which is a model; its part was stress.
- **Symptom:** A truncated archive, an overlong file name or a negative reducer count kept a job waiting forever.
- **Cause:** Every unrecognized error was transient, without a limit.
- **Fix:** These three are the job's errors. Any other error that no disk, network or node fault explains (`NodeFaults`) fails the job once three workers have repeated it for 15 s.
- **Tests:** `FaultContainmentTest.errorOnEveryWorkerFailsTheJobUnlessAFaultExplainsIt` (failed with the fix disabled); `LastingFaultTest.errorThatEveryAttemptRepeatsFailsItsJob`.
- **Cost:** Disk faults are recognized by their English texts. An unrecognized one on three workers at once fails the job.
