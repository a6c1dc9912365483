# resume-repeats-drivers-postgres-copy

- **Found by:** a tester, a model.
- **Showed as:** A resume repeated a succeeded driver's `COPY`.
- **Cause:** Only the statements of `java.sql` counted as its writes.
- **Fix:** The bulk loaders that tasks' guard knows, and the row changes of a `ResultSet`, count too. A plain socket does not.
- **Test:** `DriverCallsTest` failed without the fix.
- **Cost:** After a restore, such a driver needs a new run.
