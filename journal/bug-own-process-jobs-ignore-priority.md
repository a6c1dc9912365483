# A fifth job with its own process waits, whatever its priority (open)

**Found by** a tester (a model).

**Showed as.** Beside four long jobs with processes of their own, a fifth of priority 100 got no task, and no `waiting_reason`.

**Cause.** `JobAdmission` frees a worker's process slot only when its job ends, since the process holds the job's map output.

**Not fixed.** The report now says why the job waits. Two fixes were considered, and neither was built:

- Ending a process of lower priority repeats its map tasks, which fails a job that has written outside the cluster.
- A further slot for a higher priority exceeds the documented memory bound, and only moves the wait to the next such job.

**Tests.** In `FaultContainmentTest`, `priorityIsStillIgnoredForAFifthJobWithItsOwnProcess` expects the failure, and
`fifthJobWithItsOwnProcessReportsWhyItWaits` failed before the change.
