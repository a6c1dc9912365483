# deflate-file-is-mapped-as-raw-bytes

- **Found by:** an independent tester, a model (clients).
- **Showed as:** A mapper got the compressed bytes of a `.deflate` file.
- **Cause:** Planning knew three suffixes, and ingest did not know zlib.
- **Fix:** Ingest refuses a zlib stream. `LineCodecs` keeps a file with any suffix of Hadoop's codecs, and a job with a codec of its own, on Hadoop's line reader, for blocks and for columnar splits.
- **Test:** `LineCodecsTest`, `AmbiguousFileTest.aZlibStreamIsNotText`
- **Cost:** A line job with a codec of its own is mapped inside.
