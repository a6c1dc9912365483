# group-without-majority-replaces-leader-forever

- **Found by:** a tester (a model).
- **Showed as:** A worker group that is partitioned into three equal sides changes its leader without end, and `ingest --wait` hangs or returns too early.
- **Cause:** `GroupAttachment.detectPartition` takes all other reachable members for one side, and its backoff ends with each attachment.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/group-without-majority-replaces-leader-forever`, which is expected to fail.
