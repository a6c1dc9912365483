# full-export-target-kills-trusted-workers

- **Found by:** a tester, which is a model; its part was clients.
- **Symptom:** An export to a full volume ended every trusted worker, repeatedly.
- **Cause:** Hadoop's `FSError` is an `Error`, and `LoadService` let it pass.
- **Fix:** It is reported as the task's failure, for failed reads too.
- **Tests:** `LastingFaultTest.failedWriteOfAnExportFailsOnlyTheExport` (not run without the fix; the script fails on the released build).
- **Cost:** None.
