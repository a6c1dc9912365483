# retry-repeats-method-reference

- **Found by:** a developer, a model.
- **Showed as:** A reducer appended a row to a local file that it opened through `FileWriter::new`, and the task was retried. The job succeeded with the row twice.
- **Cause:** The guards saw the operands of direct calls only.
- **Fix:** A reference to a method that may change a file gets a generated method that makes the direct call. Serializable references and reflection [followed](retry-repeats-reflective-write.md).
- **Test:** The `-reference` cases of `ExternalWriteTest.appendIsAWriteOutsideThePrivateDirectories`. A script on a cluster failed without the fix.
- **Cost:** As for direct calls.
