# One oversized jar stopped the trusted pool

**Found by** a tester (a model).

**Showed as.** With 1.1 GB of class files and 1 GB workers, the job never ended, the workers kept losing their sessions, and
small jobs took minutes.

**Cause.** Planning read every class file into the heap. The session ended before the error was answered, so the leader
counted no failure and sent the plan again.

**Fix.** `JarClasses` adds up the declared sizes first, and fails the job if they exceed [the limit](../../docs/jobs.md). No entry
is read beyond its declared size. A download's directory is deleted after any error.

A first limit of half the heap was too high: 450 MB of classes still stopped 1 GB workers. So it is a third, and
`JobCode.hashStrings` removes duplicates as it goes. That was not enough: 300 MB stopped them too. A heap histogram showed that
`RunOverrides` kept a `ClassReader`, with its cached strings, for every mapper. It now keeps only the bytes. With that, 300 MB
succeeded in 21 s, and 450 MB failed in 7 s with the limit's message; small jobs took at most 6 s.
`RunOverridesTest.conversionRetainsNoConstantsOfTheMappersThatItHasRead` failed without that change.

**Test.** `WorkerHealthTest.oversizedClassPathFailsItsJobBeforeItIsReadAndLeavesNoCopy` failed before the fix.

**Cost.** Such a job runs on Hadoop, which loads classes lazily; here it needs a larger worker heap. The limit is for one job,
not for the sum over running jobs.
