# combiner-drops-task-status

**Open.** Found by an independent tester, a model, who read the fixes. No fix has been tried yet. `OpenBugTest` runs its script, and expects it to fail.

- **Kind** wrong answer
- **Promise** P2, X1, X4
- **Trigger** A reducer calls `context.setStatus(value)` in its loop, and emits `getStatus()` after it. Contrived. No fault.
- **Expected** `ER 11623C13`.
- **Got** `ER 11623`.
- **Cause** `symbolic.LibraryCalls.invokeContext` treats `setStatus` as having no effect, but `getStatus` is allowed after the loop.
- **Same mistake elsewhere** None known.
