# jdbc-writes-are-classified-by-method

- **Found by:** a developer, a model, from a lead.
- **Showed as:** A `SELECT` through `execute` counted as a write, so a fault failed the job. An `INSERT ... RETURNING` through `executeQuery` did not, so a retry could repeat it.
- **Cause:** Only the method's name decided.
- **Fix:** `SqlStatements` reads the text, also of a prepared statement. What it does not understand is a write for `execute`, and a read for `executeQuery`, as before. HttpClient's and `setRequestMethod`'s writing methods count too; those have no test.
- **Test:** `ExternalWriteTest`; 6 of its 8 cases failed without the fix.
- **Cost:** Two pattern matches for each statement. A `SELECT` that calls a function with side effects counts as a read.
