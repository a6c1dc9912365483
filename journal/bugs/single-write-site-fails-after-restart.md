# single-write-site-fails-after-restart

- **Found by:** a tester, a model.
- **Showed as:** With no fault, a job failed whose reducer wrote an absent header, a scratch file and a summary through one helper method.
- **Cause:** `RestartSites` counted one site, so the [restart](skipped-local-write-fails-job.md) followed the header, which the next attempt skipped.
- **Fix:** Each call of the method that contains the only site counts as a site, transitively.
- **Test:** `ExternalWriteTest.eachCallOfAWritingHelperIsARestartSite` failed without the fix. The tester's script passes.
- **Cost:** Such a job runs in its own process, in the trusted pool.
