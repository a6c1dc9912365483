# retry-repeats-reflective-write

- **Found by:** a developer, a model.
- **Showed as:** An append, a socket or a JDBC update that job code reached through reflection, a method handle or a serializable method reference needed no permit, so a retry could repeat it.
- **Cause:** The guards saw the operands of direct calls and plain method references only.
- **Fix:** `ReflectionGuard` checks `Method.invoke`, `Constructor.newInstance`, and the handles that a `Lookup` finds or unreflects. A serializable reference gets a generated method too, and its class's deserializer accepts both targets.
- **Not covered:** `Lookup.bind`, and reflection inside the JDK or a shared library, whose classes are not rewritten.
- **Test:** Nine new cases of `ExternalWriteTest` failed without the fix.
- **Cost:** One map lookup for each reflective call. A reference to a file-changing method that a task serializes can be deserialized by tasks, and not by a driver.
