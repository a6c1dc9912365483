# A sensitive ORC column decided whether a job that omits it leaves

- **Found by:** a developer (a model), in a review of new flows toward the untrusted pool.
- **Showed as:** One birth time before 1970 with a fraction kept inside every job that included any timestamp column of the file. A null key in a sensitive map did so for every job. The pool sees the gap in the job IDs.
- **Cause:** The marks were those of the whole file.
- **Fix:** `orc.regular-values` has one character for each column. A job that omits the column sends the same bytes either way. One that includes it fails in ORC's reader, and a failure is
  visible to the pool under any design that offloads the column at all. A file that the fourth release marked for a null key keeps that mark until it is ingested again.
- **Test:** `DifferentialOrcTest.omittedSensitiveColumnDoesNotDecideWhatLeaves`. Both cases failed without the fix.
- **Cost:** None.
- **The same mistake elsewhere:** The mark for a decimal of zero bytes is still that of a file, and keeps every job with Avro's reader inside. Whether that reader fails depends on the job's conversions. No fix was tried; the threat model lists it.

The same review covered the names that a lambda's host class keeps beside a declared library. They pass the dictionary like every kept name, with their package and enclosing classes, and only the code decides
which are kept. `ClassNamesTest.nameThatALambdaKeepsIsChecked` passes without a change.
