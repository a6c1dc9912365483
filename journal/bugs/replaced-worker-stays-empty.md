# replaced-worker-stays-empty

- **Found by:** a tester (a model), on 7 + 90 machines.
- **Showed as:** A worker that returned after its blocks were copied elsewhere held 1 MB against 5 to 7 GB on the others, and was idle for most of the next night.
- **Cause:** Only a missing replica was ever copied.
- **Fix:** After each reconciliation a worker asks the leader for moves. `ReplicaBalance` gives one that holds under half of the mean the blocks of the fullest worker, until
  it holds 95%. The move replaces the source in the catalog, and the source deletes its copy by the rule for surplus copies, so a block never has fewer than three.
- **Test:** `ReplicaRecoveryTest.replacedWorkerGetsItsShareOfTheBlocks`.
  What is new there failed without the fix.
- **Cost:** At most 32 MiB/s for each such worker, and the moved blocks' cached results on the source. The leader sums its replica sets for each request; that was not timed.
