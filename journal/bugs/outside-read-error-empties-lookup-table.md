# A read error outside emptied a lookup table

- **Found by.** A tester, a model, whose part was the link.
- **Symptom.** A `setup` that caught `IOException` mapped with an empty table, and the cache kept the result.
- **Cause.** The untrusted worker wrote the tables to its disk, and `setup` read them from there.
- **Fix.** The tables stay in memory, and `FileModels` serves every way to open one.
- **Test.** `SetupInputsTest.tableIsReadFromMemoryOutside`.
- **Cost.** Up to 2 MiB more heap for each such job.
