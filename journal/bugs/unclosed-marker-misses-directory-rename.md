# unclosed-marker-misses-directory-rename

- **Found by:** an independent tester, a model (clients).
- **Showed as:** A marker that a driver had created without closing it appeared at its old path, after the directory was renamed.
- **Cause:** A file is published when its stream closes, at the path that it was created with.
- **Fix:** `PendingFiles` tracks the open streams of each driver and attempt. That writer's renames, deletions, creations and status calls apply to them. Listings still omit them.
- **Test:** `JobIdiomTest`, case `unclosed`, for a driver and a task; seen to fail without the fix.
- **Cost:** None.
