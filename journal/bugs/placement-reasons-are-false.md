# placement-reasons-are-false

- **Found by:** an independent tester, a model (status page).
- **Showed as:** The page blamed withheld fields or uploads for rows that placement or a cut link had kept inside.
- **Cause:** It showed the first reason, and those causes had none.
- **Fix:** Each block that is mapped whole is counted under its cause, and the most frequent one is shown unless deferred rows are the majority.
- **Test:** `ReportTruthTest`; not checked on the benchmark night's page.
- **Cost:** None.
