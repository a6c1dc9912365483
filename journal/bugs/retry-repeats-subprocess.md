# retry-repeats-subprocess

- **Found by:** a developer, a model.
- **Showed as:** **Open.** A reducer's subprocess appends a row to a local file, and the task is retried. The job succeeds with the row twice.
- **Cause:** The guards see the calls of job code, and not what a subprocess or native code does.
- **Fix:** Two ways failed. Counting every subprocess as a write outside the cluster would fail each job that pipes its records through a command after any fault, which `LastingFaultTest.terminatedProcessOfAJobFailsNoJob` forbids. A seccomp filter that reported each open, rename, deletion and connection (f6207711) passed the script, and was removed again, since a tester (a model) broke ordinary jobs with it in ten minutes:
  - A script with a signal handler got `EINTR` from `open` and `rename`, with no fault. The kernel allows that until the listener has received the call.
  - Any `java`, a `sqlite3` query and `sort -T` counted as writes, so a worker's death failed the job, and a resume refused it.
  - The private `TMPDIR` that it needed was too long for Python's Unix sockets.
- **No simple rule is sound.** `sh filter.sh` and `sh append.sh` can have the same arguments, streams and exit status, so the JVM cannot tell them apart. These rules were rejected by counterexample, and not built:
  - A list of commands without effects: `python3 mapper.py` is an ordinary filter, and is on no such list.
  - A subprocess is a filter if the task reads its output: a task logs what `psql` prints, and ignores what `gunzip` prints.
  - The paths in its arguments are unchanged: a script names its own paths, and a connection has none.
  - The children's `write_bytes` in `/proc`: it counts the spill files of `sort`, and no connection.
  - Deny writes with Landlock in a repeated attempt: a script that ignores the error loses what the first attempt had not yet written, and the job succeeds.
- **Test:** `OpenBugTest` runs its script, and expects it to fail.
- **Cost:** None.
