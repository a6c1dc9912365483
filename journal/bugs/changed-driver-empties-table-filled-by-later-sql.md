# changed-driver-empties-table-filled-by-later-sql

- **Found by:** a developer, a model, from reading.
- **Showed as:** A changed input recalled a driver that emptied a table. The later driver whose SQL had filled it was skipped: 0 rows, exit status 0.
- **Cause:** `ResumePlanner` compared deletions only with the jobs of a later driver, not with its `INSERT`s.
- **Fix:** The later driver is called again if it deletes from each table that it writes and its sources are not drained. Otherwise it fails, and the error names the table.
- **Test:** `refilled` and `inserted` in `ResumeChainTest`. Both failed without the fix.
- **Cost:** Tables are compared by name, and a `DELETE`'s condition is ignored. So a driver that only inserts fails even if its rows remain, and one whose own `DELETE` does not match its inserts repeats them. The failure follows the deletion; a new run fills the table.
