# killed-streaming-program-fails-job

- **Found by:** a tester, a model.
- **Showed as:** A Streaming program got one SIGKILL, and the job failed after one attempt.
- **Cause:** Every exception of job code failed the job, and nothing read `mapreduce.map.maxattempts`.
- **Fix:** A program that a signal has ended runs again, up to that setting or its `reduce` counterpart. Another exit status still fails the job at once: the reference fails too, and a retry would only repeat the program's effects.
- **Test:** `RepeatedTaskTest.killedStreamingProgramRunsAgain`, `TaskAdoptionTest.failureOfJobCodeIsRepeatedUpToItsLimit`. No test was run without the fix.
- **Cost:** A store cannot give up part of a slice. If the task had emitted into one, the job's other splits on that worker run again too.
