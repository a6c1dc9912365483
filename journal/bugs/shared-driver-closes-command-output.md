# shared-driver-closes-command-output

- **Found by:** a tester (a model).
- **Showed as:** A driver that shares the batch's JVM and closes a writer over `System.out` silences the command.
- **Cause:** `SharableLibraries` allows such a writer.
- **Fix:** Before a driver runs in the command's JVM, the standard streams are wrapped so that `close` only flushes. Giving such drivers a process was rejected: the proof would have had to refuse every driver that both prints and closes a writer.
- **Test:** `BatchTest.driverThatClosesStandardOutputSilencesNoOther`, seen to fail without the fix.
- **Cost:** What such a driver prints after the close appears, where Hadoop drops it.
