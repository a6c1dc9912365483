# failed-disk-blocks-are-not-copied

- **Found by:** a tester (a model), once with a disk that returns EIO, and once with an unmounted one.
- **Showed as:** The worker's blocks kept two replicas for as long as its process ran.
- **Cause:** The leader repaired only the blocks of a silent worker, and this one sent heartbeats. Its reconciliation threw before it could give up a replica.
- **Fix:** Each heartbeat tests that the data directory exists. While writes fail, it also reads a file past the page cache, which tells a dead disk from a full or
  read-only one. The leader counts a worker that fails this test, or whose disk belongs to another catalog, as lost at once.
- **Test:** `ReplicaRecoveryTest.copiesTheBlocksOfAnUnreadableDiskWhileItsWorkerRuns`.
  What is new there failed without the fix.
- **Cost:** One `stat` a second.
