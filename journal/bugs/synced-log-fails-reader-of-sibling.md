# synced-log-fails-reader-of-sibling

- **Found by:** a tester (a model).
- **Showed as:** A driver that reads a directory fails while another syncs a file in it. Each `hflush` is also a replicated write, and slow.
- **Cause:** Each sync publishes a new version, which `ReadSet` takes for a replacement. It is a regression of the durable `hsync`, whose loss of rows was worse.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/synced-log-fails-reader-of-sibling`, which is expected to fail.
