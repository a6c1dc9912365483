# failover-repeats-streaming-append

- **Found by:** a tester, a model.
- **Showed as:** A Streaming mapper appended 100 rows to a local file, and the coordinator leader was killed. The job succeeded with 200 rows in the file.
- **Cause:** A worker ended its jobs' processes with its session, and the new leader ran their tasks again.
- **Fix:** The new leader [adopts](../task-adoption.md) the running and finished tasks of those processes. A lost worker still repeats a Streaming program, as on Hadoop.
- **Test:** `RepeatedTaskTest.newLeaderRepeatsNoStreamingProgram`, `TaskAdoptionTest`. No test was run without the fix.
- **Cost:** See the design entry.
