# open-hdfs-file-loses-rows

- **Found by:** a tester (a model).
- **Showed as:** An Avro or sequence file whose writer had synced twice was stored with 1,000 records, and its table had 500. The names in the others never entered the dictionary.
- **Cause:** The typed reader ended at the length in the file's status, which HDFS updates only at a block's first sync. The original was read to its visible end.
- **Fix:** `ExternalSources` refuses a typed file that has a byte beyond that length.
- **Test:** `ExternalSourcesTest.readsParquetBelowARootOfHdfs`, with a real HDFS.
  What is new there failed without the fix.
- **Cost:** One more open of each typed file in each pass.
