# A purge's receipt omitted an added worker

**Found by** a tester (a model), whose part was operation. `purge --status` succeeded while that worker held a replica.

**Cause.** The nodes came from the client's own list.

**Fix.** Coordinators report their members (`ClusterMembers`). An unknown one is pending in a receipt, and fails
`audit`, `audit prune` and a sharded ingest.

**Test.** `OutdatedDirectoryTest`. It was not run without the fix.

**Cost.** One call to each coordinator, of at most 8 s.
