# Holds and releases had no access record

**Found by** a tester (a model), whose part was operation. The log showed `ingest` and `relabel`.

**Cause.** Both commands publish versions, and the log ignored their holds.

**Fix.** A publication names the files whose hold it changed. A submission under `--replace-output` records a `delete`.

**Test.** `HoldRecordTest`, `PurgeAndReplaceTest`. It was not run without the fix.

**Cost.** One more record for each such file or job.
