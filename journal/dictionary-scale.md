# The dictionary's size

## Index

One thread added 239 sorted segments of 2^20 random entries, 1% of them short, under a heap of 1.8 GB on a busy machine
with the index in the page cache. A value takes one long entry below 12 characters, and two or three above, so these 250
million entries stand for 250 million IDs but about 100 million names or addresses.

| | 250 million entries |
|---|---|
| Indexing | 75 s |
| Mapped file; segments | 4.0 GiB; 2.0 GB |
| Heap | 86 MB |
| A short entry that is absent, as for each word of a note | 40 to 62 ns |
| A long entry that is absent; any that is present | 152 to 193 ns; 132 to 272 ns |

The index is built again after a restart or a purge. It was not measured without the page cache.

## Reloads

Each content had segments with all its values, so a nightly reload added the whole table again.

| Option | Verdict |
|---|---|
| Store only what the whole dictionary lacks | Purging one file would drop values that others hold. |
| Carry the old values forward and delete the old segments | Every worker would rebuild its index each night. |
| **Store what earlier versions of the same path lack** | The file names those versions as its bases, and a purge keeps them while it lives. |

100 reloads of 1,000 patients added no byte (`IngestTest`, `-Dcordon.reloadNights=100`).

## What still grows

A value is stored once for each file name that holds it, and every worker fetches every segment. For scattered patients
that is about 0.5% of the wide data's size by arithmetic, for each worker. Reloads under new names do not level off.
