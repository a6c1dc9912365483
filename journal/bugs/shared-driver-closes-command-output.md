# shared-driver-closes-command-output

- **Found by:** a tester (a model).
- **Showed as:** A driver that shares the batch's JVM and closes a writer over `System.out` silences the command.
- **Cause:** `SharableLibraries` allows such a writer.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/shared-driver-closes-command-output`, which is expected to fail.
