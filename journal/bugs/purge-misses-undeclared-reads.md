# A purge kept the reports of jobs that opened the file themselves

**Found by** a developer (a model), from a tester's lead.

**Showed as.** The purge did not wait for such a job, and kept its counters and failure text.

**Cause.** Reads were recorded only in a batch, and kept only after a success. Even then, the purge ignored a file that was
opened after a listing of its directory, or deleted by the job.

**Fix.** Every job's reads are recorded and kept. A listing counts as a read of its entries, and a written path as read. A
driver's own reads are still unknown.

**Test.** `PurgeAndReplaceTest.purgeFindsAJobWhoseTaskOpenedTheFile` and `purgeFindsAJobThatReadAndDeletedTheFile` failed
before the fix.

**Cost.** One record for each path that a job's tasks look up. A job that only listed the directory loses its counters too.
