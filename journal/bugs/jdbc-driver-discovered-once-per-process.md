# jdbc-driver-discovered-once-per-process

- **Found by:** an independent tester, a model (clients and connectors).
- **Showed as:** Without `Class.forName`, only a JVM's first job or driver found its JDBC driver.
- **Cause:** `DriverManager` loads providers once.
- **Fix:** A call to it first loads the caller's own (`JdbcDrivers`).
- **Test:** `SubmissionTest.everyJobAndDriverFindsItsJdbcDriverWithoutLoadingItsClass`
- **Cost:** None.
