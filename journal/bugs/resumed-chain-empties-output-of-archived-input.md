# resumed-chain-empties-output-of-archived-input

- **Found by:** an independent tester, a model.
- **Showed as:** A driver ran a job, archived its input and failed. The resume replaced that job's output with an empty one.
- **Cause:** Only a driver that had succeeded recorded that it had changed its input.
- **Fix:** The record precedes the change, so it outlasts a failure or a kill. `ConsumedInputGuard` lets the next call continue, but fails it before it replaces the earlier output, or submits a job on empty or replaced input. The earlier result is not returned instead: the driver may delete or rename it.
- **Test:** `ResumeSideEffectsTest.killedDriverDoesNotReplaceTheResultOfInputThatItHasMoved` failed without the fix.
- **Cost:** Such a driver finishes only after the user has restored its input, unless it skips the finished job itself.
