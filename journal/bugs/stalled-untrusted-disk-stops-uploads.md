# stalled-untrusted-disk-stops-uploads

- **Found by:** a tester (a model), on a real cluster.
- **Showed as:** With one of three untrusted disks frozen, most blocks stayed pending, `ingest --wait` hung, and the worker
  was `UP`.
- **Cause:** Heartbeats need no disk, and the write of a block had no timeout. The stuck copies filled the group's limit on
  uploads.
- **Fix:** While a write has lasted over 10 s, the worker neither follows nor leads, so the group treats it as lost. A
  periodic sync, as on trusted nodes, was rejected: these workers never sync, so it could wait for a whole upload's dirty
  pages. Failing the write was too, since each failure is logged on the same disk.
- **Test:** `StalledDiskTest`, for the untrusted worker. It was not run without the fix; the tester's script showed the bug.
- **Cost:** A disk that is that slow once makes its group copy blocks again.
