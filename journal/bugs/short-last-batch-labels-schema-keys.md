# short-last-batch-labels-schema-keys

- **Found by:** a tester (a model) of the labeling fixes.
- **Showed as:** A file ended 3 records after 4 MiB. Its keys `given` and `family` entered the dictionary, and withdrew another table's notes.
- **Cause:** `ObjectKeys` samples each batch alone, and needs 8 subjects.
- **Fix:** `TableReader` adds a rest of under a quarter of a batch to the batch before it.
- **Test:** `ObjectKeyTest.recognizesSchemaKeysInRecordsAfterLastFullBatch`.
- **Cost:** A batch's buffer has 5 MiB instead of 4.
- **Not covered:** As documented, the keys of an object that under 8 subjects of a batch have still enter the dictionary.
