# damaged-bzip2-marker-drops-rows

- **Found by:** an independent tester, a model (earlier suspicions).
- **Showed as:** An ingest succeeded with 6,148 of 8,000 rows.
- **Cause:** Hadoop's codec searches for the next block marker.
- **Fix:** Ingest and `RowInputFormat` decode with Commons Compress, which checks markers and checksums.
- **Test:** `IngestedLayoutTest.bzip2ReadsEveryStreamOrFails`
- **Cost:** `cordon-api` depends on Commons Compress, which the archive had already. Bytes after the last stream are an error.
