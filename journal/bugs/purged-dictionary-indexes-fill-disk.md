# purged-dictionary-indexes-fill-disk

- **Found by:** a tester, a model.
- **Symptom:** After each confirmed purge, workers still mapped the earlier index with the purged hashes, and the indexes added up.
- **Cause:** Only a garbage collection unmapped a dropped or outgrown table.
- **Fix:** A table has a shared arena, which is closed when the index drops or outgrows it. A concurrent lookup then throws, and `ForwardingIndex` continues it in the current index. Zeroing was rejected, since a reader would miss labeled values, and leases, since a long ingest would delay the erasure.
- **Test:** `DictionaryIndexTest`.
- **Cost:** One volatile read for each lookup that passes the filter. A search that overlaps a purge or a merge waits for the next index.
