# retry-leaves-second-local-file

- **Found by:** a developer, a model.
- **Showed as:** **Open.** A reducer writes a file with a random name to a local directory outside its own. After a retry or a restart of the job there are two, and the job succeeds. A rename or deletion there is not undone either.
- **Cause:** The engine cannot undo a change of a worker's file system, least of all a lost worker's.
- **Fix:** None was built. Counting each new file as a [write outside the cluster](bug-retry-repeats-local-append.md) would fail, after any fault, every job that writes a fixed name, which is safe to repeat; the call does not show how the name was chosen. The jobs of `RepeatedTaskTest` write such markers and must survive faults.
- **Test:** `OpenBugTest` runs its script, and expects it to fail.
- **Cost:** None.
