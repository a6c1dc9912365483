# local-write-loop-fails-after-restart

- **Found by:** a tester, a model.
- **Showed as:** With no fault, a job failed whose reducer wrote an absent header, a scratch file and a summary from one call in a loop.
- **Cause:** `RestartSites` counted [one site](single-write-site-fails-after-restart.md), so the restart followed the header, which the next attempt skipped.
- **Fix:** A call in a loop, a lambda, `map` or `reduce` counts as several sites.
- **Test:** `ExternalWriteTest.repeatedCallCountsAsSeveralRestartSites` failed without the fix. The script that showed the bug passes.
- **Cost:** A job whose only local change is such a call runs in its own process, in the trusted pool, if it creates a directory or has tested for a file. One that only writes does not.
