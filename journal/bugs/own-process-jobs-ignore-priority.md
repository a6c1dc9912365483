# A fifth job with its own process waits, whatever its priority

**Found by** a tester (a model).

**Showed as.** Beside four long jobs with processes of their own, a fifth of priority 100 got no task, and no `waiting_reason`.

**Cause.** `JobAdmission` frees a worker's process slot only when its job ends, since the process holds the job's map output.

**Fix.** A job gets a further slot if fewer than four held jobs outrank it and none has its priority, up to eight processes. Any
other job's report says why it waits. Ending a process of lower priority was rejected: it repeats that job's subprocesses, and fails
it if it has written outside the cluster.

**Tests.** In `FaultContainmentTest`, `fifthJobWithItsOwnProcessRunsIfItHasAHigherPriority` and
`eachHigherPriorityGetsOneFurtherProcessUpToTheLimit` failed without the fix. `fifthJobWithItsOwnProcessReportsWhyItWaits` now uses
an equal priority.

**Cost.** With different priorities, a worker may need memory for eight processes instead of four. A ninth job waits at any priority.
