# A stalled read or write hung an ingest or export

**Found by** a developer (a model), from a tester's lead.

**Showed as.** With a worker that never answered a task, the dispatcher was still waiting after 90 s.

**Cause.** Only a failed call was repeated.

**Fix.** After a minute without progress the task also runs on another worker, and after ten the command fails and names it.
Slow and queued tasks report progress every 10 s. An export's commit has a deadline that grows with its size.

**Test.** Two tests of `FileTaskDispatcherTest`, with scripted workers, timed out before the fix. The workers' new progress
reports have no test.

**Cost.** A stalled thread keeps its permit until it returns.
