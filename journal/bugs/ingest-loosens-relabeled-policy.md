# ingest-loosens-relabeled-policy

- **Found by:** a tester (a model). It was a lead, which a developer (a model) reproduced.
- **Showed as:** After a `relabel` had made a column sensitive, a nightly ingest with the old `--policy` sent it again.
- **Cause:** An ingest with `--policy` was compared with nothing.
- **Fix:** A relabel with a stricter policy marks its files, and later files of that table take the mark over. `DatasetCheck` refuses a file that withholds less than a marked one. It compares classes and rules, not hashes, so an edited copy of the old policy is refused too.
- **Test:** `WithheldFieldTest.anIngestDoesNotLoosenARelabeledPolicy`.
  What is new there failed without the fix.
- **Cost:** One listing of the dataset's tables for each ingest. The refusal comes after the files are sanitized.
- **Not covered:** A relabel of an earlier release has left no mark. A relabel of only some files binds only those: the first form refused the others' policy, which `ReuseTest` uses.
