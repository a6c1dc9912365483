# blocked-fetch-ignores-task-timeout

- **Found by:** a developer (a model), from a lead.
- **Showed as:** In a test only: a comparator that ignores interrupts, as a loop in a library does, blocked its job's
  reducers without bound.
- **Cause:** A store is sorted for its first reader. The timeout aborted that attempt, but only the threads of tasks were
  abandoned, and the reader's polling counted as progress.
- **Fix:** Job code that serves a fetch runs on a thread that is abandoned 3 s after an abort (`FetchThreads`). A deadline
  at the reader was rejected: a large store may take any time to sort. Keepalives end a fetch across a partition.
- **Test:** `TaskRunnerTest.fetchThatIgnoresTheTaskTimeoutFailsItsReader`. Both cases timed out without the fix.
- **Cost:** One more switch of threads for each fetch.
