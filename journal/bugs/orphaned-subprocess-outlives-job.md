# orphaned-subprocess-outlives-job

- **Found by:** a model, by reading.
- **Showed as:** A command that a task's shell had put in the background kept running after `job kill`.
- **Cause:** Only the descendants of the job's JVM were killed, and a process whose parent has exited is none.
- **Fix:** That JVM leads a process group, which is killed when the JVM or its worker ends.
- **Test:** the `OrphaningMapper` case of `LastingFaultTest.subprocessOfALibraryEndsWithItsJob`, which failed without the fix.
- **Cost:** Such a process also ends with a job that succeeds. One that leaves the group, as through `setsid`, still survives.
