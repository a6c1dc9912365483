# library-call-writes-shared-directory

- **Found by:** a developer, a model, from a lead.
- **Showed as:** Tasks shared a file that `StreamResult` or Jackson's `createGenerator` had written to the working directory.
- **Cause:** `LocalFileRewriter` listed the methods that write.
- **Fix:** Any method of the JDK, Hadoop or a shared library that takes a file counts as writing it, unless it is listed as reading. Methods that take a file's name as a string are still listed, now with `StreamResult` and `FileHandler`.
- **Test:** `TaskEnvironmentTest.tasksOfAnOwnCommitterShareNoLocalState`; the cases `xml` and `json` failed without the fix.
- **Cost:** A job that passes a side file to an unlisted reading method gets a process of its own.
