# page-totals-disagree

- **Found by:** an independent tester, a model (status page).
- **Showed as:** "80% of 0 threads", "DOWN 8 of 8" of 10 nodes, advice to resume a resumed run, and "does not answer" after a password change.
- **Cause:** Each text ignored a case.
- **Fix:** Each now names it.
- **Test:** `WebServerTest.poolWithoutThreadsShowsNoBusyShare`. The other three texts have no test.
- **Cost:** None.
