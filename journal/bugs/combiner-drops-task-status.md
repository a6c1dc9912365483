# combiner-drops-task-status

- **Found by:** an independent tester, a model, who read the earlier fixes.
- **Showed as:** A reducer that calls `setStatus` in its loop and emits `getStatus()` printed an empty status.
- **Cause:** `setStatus` was modeled as having no effect.
- **Fix:** It has that model only if no class of the job calls `getStatus` on a task's context. Logging and printing have
  theirs only if the reducer installs no stream, appender, handler or filter.
- **Test:** ReadsStatusAfterLoop and CapturesStandardOutput in `reducers.txt`. Both got a combiner without the fix.
  On a cluster, `System.setOut` already restarted the job without a combiner.
- **Cost:** None known.
