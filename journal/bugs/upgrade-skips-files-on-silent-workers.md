# `upgrade` takes a silent worker's files for lost

- **Found by** a reviewer (a model), by reading.
- **Symptom.** If a file's only replica was on a worker that had just stopped or was `RECOVERING`, `upgrade` warned and completed. The
  dictionary then lacked that file's new spellings for good, and the file's blocks were withdrawn.
- **Cause.** A failed read counted as a lost replica unless some worker was `DOWN`, which takes 10 s of silence.
- **Fix.** A block is lost only if every trusted worker is `UP` and answers that it lacks the block. Otherwise `upgrade` fails, and resumes when repeated.
- **Test.** `DictionaryChangeTest.anUpgradeWaitsForAWorkerThatIsSilentButNotDownYet`.
- **Cost.** An upgrade with a lost block needs every trusted worker `UP`, or the file deleted. An administrator may now ask a worker which
  replicas it lacks.
