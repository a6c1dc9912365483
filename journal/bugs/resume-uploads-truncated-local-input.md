# resume-uploads-truncated-local-input

- **Found by:** a tester, a model.
- **Showed as:** A driver truncated its spool file after its job. A resume uploaded the empty file.
- **Cause:** Only a removal consumed a local file.
- **Fix:** So does emptying it. A file that is rewritten with other content cannot be told from a log or a correction.
- **Test:** In `ResumeChainTest`, `truncated` failed without the fix.
- **Cost:** None.
