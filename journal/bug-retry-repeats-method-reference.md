# retry-repeats-method-reference

- **Found by:** a developer, a model.
- **Showed as:** **Open.** A reducer appends a row to a local file that it opens through `FileWriter::new`, and the task is retried. The job succeeds with the row twice.
- **Cause:** The guards see the operands of direct calls, and not those of a method reference or of native code.
- **Fix:** None was built. The filter for [subprocesses](bug-retry-repeats-subprocess.md) lets the JVM's own calls pass, since it cannot tell the engine's files from the job's. A method reference could be replaced by a generated method that makes the direct call.
- **Test:** `OpenBugTest` runs its script, and expects it to fail.
- **Cost:** None.
