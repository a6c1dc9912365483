# subprocess-open-fails-with-eintr

- **Found by:** a tester, a model.
- **Showed as:** A task's script with a signal handler got `EINTR` from `open`, and the job failed without a fault.
- **Cause:** A fix for [repeated subprocesses](retry-repeats-subprocess.md), which no release had.
- **Fix:** That fix was removed.
- **Test:** None in the project, since the code is gone.
