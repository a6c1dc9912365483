# failed-relabel-loses-outdated-blocks

- **Found by:** a tester (a model) of labels under faults.
- **Showed as:** With a gateway paused during an upload, `relabel --policy` published its change and failed without listing the
  blocks that had left. Its repetition listed none either.
- **Cause:** The list is the difference between the versions before and after one command, and was printed only after the wait for the gateways.
- **Fix:** The blocks that are known to have left are printed before that wait, and the others after it, also if it fails. An
  ingest's list of withdrawn blocks needs no change, since the catalog keeps it.
- **Test:** `RelabelCommandTest`, seen to fail with the wait moved to the start. The tester's script passes.
- **Cost:** A second read of the audit log if some outdated block has no record.
- **Not covered:** A client that dies between the publication and the first read of the log prints nothing. `audit --path` has the blocks.
