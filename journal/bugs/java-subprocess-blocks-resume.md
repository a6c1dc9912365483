# java-subprocess-blocks-resume

- **Found by:** a tester, a model.
- **Showed as:** A failed job whose mapper had run `java` could not be resumed.
- **Cause:** A fix for [repeated subprocesses](retry-repeats-subprocess.md), which no release had.
- **Fix:** That fix was removed.
- **Test:** None in the project, since the code is gone.
