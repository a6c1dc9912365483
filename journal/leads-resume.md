# Leads: drivers and resumes

By a developer, a model, who wrote none of the changes. The first two sections are from reading.

## Second reading of `driverThatDeletesItsOutputFirst…`

The replacement is **not as strict**. `driverThatDeletesItsOutputFirstIsSkipped` (3c1e60c9) resumed with nothing changed, and
asserted that the run still had one job. Its replacement (6d64b587) changes a resource and a subprocess's result, and asserts
the new outputs. That is a valid check of another property. The earlier assertion is gone because the code no longer meets
it: such a driver's job [runs again in each resume](bugs/resume-skips-delete-first-driver.md). The output is right, and the
manual allows a rerun of a job whose output is gone, but here the resume's own call of the driver deleted it.

## A database job whose settings or upstream output changed

`ExternalJobs.validateRepetition` refuses such a job, where the promise is a rerun.

- If the driver first empties the job's table, the job runs again, and both promises hold.
- If the job appends to the same table, both cannot hold in general. Suppose that it wrote rows A and B, and would now write
  A and C. A rerun writes A twice. To delete the earlier rows first, Cordon would have to tell them from equal rows of other
  writers, and to undo the table's triggers, with an account that may only insert.
- If a setting now names another table or URL, with the same arguments and input, the job is refused too, since the check does
  not compare targets. That refusal is often needless, and is **not fixed**. Unequal names alone prove nothing: a view, a
  host's alias or a URL's options can name the same table.
- A changed jar, arguments or original input, and a subprocess, [no longer bypass the check](bugs/side-file-disables-repeated-insert-check.md).

## Other leads

| Lead | Outcome |
|---|---|
| A skipped driver misses a variable that only Hadoop expands, or a resource given as a URL | Fixed: a submission records the variables of all its settings, and `addResource` its URL. |
| A driver that skips jobs gives the next ones their IDs | Fixed: in a run, the ID also depends on the job's settings. |
| A method near 64 KB no longer fits after `AccessRewriter` | Fixed: the large methods of such a class are not observed, and count as a subprocess. |
| A driver that deletes its output first runs its job in each resume | Kept, unless new versions would recall a driver whose input the run has consumed. To skip it would trade a needless job for a stale result after a read that is not observed. |
| A driver that only lists files, as for an index, is called again after a later driver has archived them | **Not fixed**, and not reproduced. Only opened files and the input of jobs count as input. |
| A failed driver without a job exports archived input to a database again | **Not fixed**, and not reproduced. Only its files and its jobs' tables are protected. |
| A failed driver without a job adds to a file of totals that it reads and rewrites, and keeps its input | **Not fixed**, and not reproduced. That file cannot be told from a log. |
| A driver lists consumed input itself, and writes the result to a new name, such as a timestamp | **Not fixed**, and not reproduced. The earlier result stays, but the new one looks like remaining work. |
| A driver first moves files one by one to an existing directory, deletes its output, and gives its job only the files that it has just moved | **Not fixed**, and not reproduced. The resume deletes the output before it refuses the empty job. The input stays. |
| A driver uploads and removes local input, deletes the upload after its job, and is then interrupted | **Not fixed**, and not reproduced. Only the end of a call records that an upload is gone. |
| A failed task's move of its input stays, and the resumed job does not read that file | [Fixed later](bugs/resume-skips-input-that-failed-task-moved.md): the move is an effect. |
| Tasks' reads outside the cluster | [Open](bugs/resume-ignores-local-file-of-task.md). |

The tests of the fixes are `ResumeTest.skippedDriverSeesWhatOnlyHadoopReadsAndSkippedJobKeepsItsId` and `ExitRewriterTest`.

## The seeded test on bfbe6e28

`ResumeTest.resumeAfterAnyChangeEqualsANewRunAndRepeatsNothingOtherwise` was copied into that release and run. Unchanged, it fails
before any comparison, since the release refuses the directory that the `cache` driver adds as a cache file. Without that driver,
**its comparison fails**: after the change of the local file, the resume succeeds with `ICU 10` in `chain`, where a new run has `ICU 80`.
