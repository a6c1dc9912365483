# jdbc-driver-calendar-repeats-inserts-after-midnight

- **Found by:** a tester, a model.
- **Showed as:** A resume on the next day repeated the inserts of a driver that used no date.
- **Cause:** PostgreSQL's JDBC driver creates a calendar for each connection.
- **Fix:** Such a call does not count while a JDBC driver is on the stack.
- **Test:** `DriverCallsTest` failed without the fix.
- **Cost:** None.
