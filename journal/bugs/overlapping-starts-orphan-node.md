# overlapping-starts-orphan-node

- **Found by:** a developer (a model), from a lead.
- **Showed as:** After two overlapping `cluster start-node` calls, `cluster stop` could miss the node's process.
- **Cause:** The start that fails on the node's lock may write the process ID file last.
- **Fix:** The node's own `ready` file also identifies its process. Until the node is ready, it can still be missed.
- **Test:** `NodeFilesTest`, which sets up those files, and failed without the fix. The race itself was not run.
- **Cost:** None.
