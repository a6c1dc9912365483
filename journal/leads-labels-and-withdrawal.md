# Leads on labels and withdrawal

- **A rename during a `relabel`.** Real, by the same early removal of segments. The publication now fails before it removes
  anything. `LabelModelTest` overlaps commands with renames; two of its three seeds fail on bfbe6e28.
- **`purge` or `fs -rm` during an upload.** Real, as in `bugs/withdrawn-blocks-finish-uploading.md`, whose fix covers every
  removal. A purge waits for the cancellation and names a silent gateway. `fs -rm` reports no withdrawal, and does not wait.
- **A cluster of 0.1.0 whose dictionary is empty.** Real by reading: it was marked as complete without a check of its blocks.
  Any unmarked cluster with files is now upgraded, and nothing uploads before that. No test has such a directory.
- **Faults during a `relabel` or a withdrawal.** Not reproduced. In 18 trials a trusted worker, each coordinator, a gateway or the
  untrusted worker was killed, or paused for 12 s, 1 to 3 s into a `relabel --wait` or an `ingest --wait` that outdated a block
  outside. Each command succeeded, and no copy was outside at its return or 6 s later. Twelve earlier trials of ingests agree.
- **Sealed code after `policy allow --revoke`.** Not real, by reading: `DictionaryFiles.applyChange` writes a new revision, on which
  `JobCodes` searches every running job's code again.
