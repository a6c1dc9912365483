# refused-blocks-have-no-reason

- **Found by:** an independent tester, a model (the link).
- **Showed as:** No row left, and the report gave no reason.
- **Cause:** Failed and abandoned untrusted tasks added none.
- **Fix:** They do, and so does an oversize result.
- **Test:** `ReportTruthTest.tasksThatThePoolGivesUpAreAReason`
- **Cost:** None.
