# Second reading of the changed label tests

A developer (a model) who wrote none of these changes read them. They are all changes to assertions in these classes since bfbe6e28.

| Change | Verdict |
|---|---|
| `IngestTest`: after a correction, the withheld rows are `0, 2` instead of `2` (c2b4d7ec) | Accepted. It is as exact, and withholds more. The old expectation needs subtraction from earlier versions, whose entries name no column; that was the leak of `bugs/correction-drops-value-of-sensitive-column.md`. The changelog states the cost. Nothing showed any longer that such a value can be removed at all, so the test now goes on to purge the path, and then expects `2` again. |
| `IngestTest`: `findInheritedPolicy(...).policy()` (64b3a0f6) | Accepted. Only the return type changed. |
| `DictionaryChangeTest`: the earlier version holds `Garden Wing` instead of `Harbor View` (c2b4d7ec) | Right for the same reason, but **loosened** unnoticed. It had shown that removing `Harbor View` keeps the prefix entries of `Harbor Viewer`. That value is now in a segment which the correction does not touch. `aCorrectionKeepsThePrefixesThatARemovedValueSharesWithALabeledOne` restores the check, and passes. |
| `FileFormatTest`: an empty file is no longer rejected | Accepted. The rejection was `bugs/empty-part-file-refuses-ingest.md`. `AmbiguousFileTest.aFileWithoutRecordsHasNoRows` asserts the new result and the stored bytes; it lacked the format `text`, which was added. A file with records and no header is still asserted to be refused. |
