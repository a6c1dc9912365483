# Converted files

Gzip, Parquet and UTF-16 files were stored only as their tables, some under another name. The ingested bytes were lost,
and a job saw other names, splits and lines than Hadoop would.

| Option | Verdict |
|---|---|
| Store only the ingested bytes | Exact, but nothing offloads, and `RowInputFormat` would need a Parquet reader. |
| The table as a hidden file beside the original | A rename, delete or purge of one file would miss the other. |
| **Both in one catalog entry, with a kind on each block** | Replication, repair and purge needed no change. It costs the file's size again. |

A gzip file is one split whose keys are decompressed offsets, so mapping by block only replaces the split's length.
Ingest decompresses with Hadoop's codec, because the JDK's ignores trailing bytes. The reference reads gzip as rows, but
not Parquet or UTF-16.
