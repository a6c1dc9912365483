# postgres-copy-repeats-rows

- **Found by:** a tester, a model.
- **Showed as:** A task loaded PostgreSQL with `COPY`, a stored function or a procedure. After a leader change it ran again, and the job succeeded with each row twice.
- **Cause:** A JDBC driver's socket is exempt from the guard, and only statements of `java.sql` were inspected. Among those, an unknown text or function counted as a read.
- **Fix:** A statement is a read only if its text is known, and calls only listed built-in functions. The statement types and bulk loaders of the drivers that `ProcessStateGuard` lists count as writes.
- **Not covered:** another driver's own interface, and a view or an operator that writes. `mapreduce.map.maxattempts` is still ignored.
- **Test:** `ExternalWriteTest`: `statementIsAWriteByItsText`, `queryOfACallableStatementIsAWrite` and `writeThroughADriversOwnInterfaceIsAWrite`, which failed without the fix.
- **Cost:** A task that only reads through a procedure or an unlisted function fails its job if a fault interrupts it.
