# `--prune` deleted the files of an unmounted shard

**Found by** a tester (a model), whose part was earlier suspicions. The ingest succeeded and named no deletion.

**Cause.** Only the union of all shards was tested for emptiness.

**Fix.** An empty shard is refused, and so is a prune below any empty source directory. The command lists what it
deleted, and refuses a directory that lacks a worker.

**Test.** `SourceListingTest`, `OutdatedDirectoryTest`. It was not run without the fix.

**Cost.** A directory that is empty on purpose needs a file `_EMPTY`.
