# Fields that were added toward the untrusted pool after bfbe6e28

A developer (a model) who had not added them traced each field to its sources.

| Field | Sources | Test |
|---|---|---|
| `UntrustedCode.unset_setting_names` | Constants of the code, names that `setup` computed from settings and sanitized lookup tables, and fixed names of Hadoop's cache | `SentTextsTest` |
| `UntrustedCode.setting_prefixes` | Constants of the code | `SentTextsTest` |
| `UploadFrame.upload_number` | A count of the uploads to one group in one epoch | `GroupUploadsTest` |
| `LeaderCommand.cancel_upload_number` | The number of an upload that has started, and was cancelled or failed | `GroupUploadsTest`, for uploads that have not |

**Names and prefixes.** No row is a source, so two inputs with different sensitive fields give equal bytes, even if the mapper
builds a setting's name from such a field (`sentCodeIsEqualForTwoInputsWhoseSensitiveFieldsNameSettings`). A name may itself hold
a labeled value. `CodeCheck.selectSettings` checks each name and prefix like a setting's value, through the dictionary that
records texts for the check before sending. So two jobs that differ in such a value give equal bytes too
(`sentCodeIsEqualForTwoLabeledNamesOfASetting`). Both tests passed at once. The pool can notice that a family is absent, as it
notices an alias: that says that some name is labeled, and not which.

**Upload numbers.** These were influenced, and no longer are: `bugs/upload-number-counts-stopped-blocks.md`.

**Cancellations.** One names only an upload that had been given its number. The cause is not
sent: a failure, a deletion, a replacement, a hold, a withdrawal, or any change of the dictionary during a slow upload. If the block never
comes again, the pool may guess that it was withdrawn, which the threat model lists under late labels.
