# A purge did not list the files that tasks wrote outside the output directory

**Found by** a tester (a model); another showed it again as purge-ignores-outputs-outside-output-directory.

**Showed as.** The receipt named neither such a file nor the outputs of the jobs that read it, and those jobs kept their counters.

**Cause.** `ReportRedactor` followed only a job's output directory.

**Fix.** It also follows each version that names the job as its creator, under every path that the version has had, and each
path that the job left written. A collected version that was renamed keeps its creator. A version is listed unless another
file has taken its path. `purge --status` still reports on nodes only: derived outputs are the operator's to purge.

**Test.** `PurgeAndReplaceTest.purgeFollowsTheFilesThatTasksWroteOutsideTheOutputDirectory` failed before the fix, in all four forms.

**Cost.** A purge is also refused while a job reads such a file. Earlier releases recorded no creator, so their files are not listed.
