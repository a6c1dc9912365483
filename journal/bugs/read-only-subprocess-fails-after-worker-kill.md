# read-only-subprocess-fails-after-worker-kill

- **Found by:** a tester, a model.
- **Showed as:** A worker's death failed a job whose mapper had run `java`, a `sqlite3` query or `sort -T`.
- **Cause:** A fix for [repeated subprocesses](retry-repeats-subprocess.md), which no release had.
- **Fix:** That fix was removed.
- **Test:** None in the project, since the code is gone.
