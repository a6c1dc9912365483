# subprocess-tmpdir-too-long

- **Found by:** a tester, a model.
- **Showed as:** Python's `multiprocessing.Manager` failed, since the path of its socket was too long.
- **Cause:** A fix for [repeated subprocesses](retry-repeats-subprocess.md), which no release had.
- **Fix:** That fix was removed.
- **Test:** None in the project, since the code is gone.
