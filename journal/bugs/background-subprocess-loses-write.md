# background-subprocess-loses-write

- **Found by:** a tester, a model.
- **Showed as:** A task's `nohup` child wrote nothing after its job had ended.
- **Cause:** By reading, the job's process group is killed with its process, so that no orphan survives `job kill`.
- **Not a bug:** a job's subprocesses end with it. The manual and the changelog now say so.
