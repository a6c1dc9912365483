# Building the index for later labels

The developer is a model. Times are CPU time of one thread, on a shared machine with a load average of about 100, so they are high and vary by 15%.

## Problem

On [70 + 422 machines](full-size-table.md) the index ended 227 s after the upload. The workers were 45% idle, 60% of their CPU time built postings that were then dropped,
and there were 4,452 full collections. A column of hashes [ended the workers](bugs/hexadecimal-column-crashes-trusted-workers.md).

## Why the index is large

One wide block has 2,078 rows and 8.7 MB. Against the dictionary of 560,000 rows, its search reads the dictionary 7.5 million times, for 1.17 million distinct keys,
of which 0.89 million are read once. Against that of 94,000 rows, another block read 446,000 distinct keys. The difference is the markers: a labeled note adds one for its first 6 and 12 bytes,
such a prefix is common prose, and wherever it occurs the search goes on with keys of two and three words. So the index holds the notes' phrases as 7-byte hashes, where the block holds them compressed,
and it grows with the dictionary until the common prefixes are all present.

A shorter hash does not help. After a merge each posting is looked up in the dictionary, and with 300 million entries a hash of 40 bits would match by chance in about a seventh of the rows (calculated).

## Changes

| Change | Own gain |
|---|---|
| `WorkerQueues`: one queue of calls for each worker | No worker waits while it has blocks left. The 45% of idle time cannot be shown on one machine. |
| A worker whose index has its share of the disk skips the blocks that only lack an index, and searches the others without a recorder | The 12,600 of 21,100 CPU-seconds that followed the first refusal (from the profile; not run again here) |
| The recorder appends to a bounded log and sorts it, instead of keeping a hash table of all keys. Keys of over 64 rows are answered from a table of 256 KB. | Below |
| `ReadLogPool` reuses the log for the next block, through a weak reference | Below |
| Postings take 9 bytes and 2 for each row, a frequent key has no ranges, and allocations are rounded by a 16th instead of a quarter | Below |

Ten wide blocks of 98 MB, three passes each:

| | Before | After | After, with `ReadLogPool` |
|---|---|---|---|
| Search with the index's recording | 15.6, 15.8, 14.2 s | 12.3, 12.8, 11.9 s | 13.0, 11.0, 11.5 s |
| The same search without it | 5.5, 6.0, 5.4 s | 5.8, 6.0, 5.3 s | 5.4, 4.9, 5.8 s |
| Heap allocated | 3,709 MB | 1,687 MB | 719 to 822 MB |
| Index, with the unused ends of its files | 321 MB | 234 MB | 234 MB |

The three builds ran at the same time, all with the earlier matcher. **Recording still costs as much as the search**, and the index is 2.4 times as large as these blocks.
Full collections were not counted again.

`PostingsRecorderTest` fails if a key of all rows is taken for one of a row, `TokenIndexTest` if a column counts as indexed after the disk refused a part of it, and
`WorkerQueuesTest` with one queue for all workers. Each was seen to fail.

## What failed

- **A log of a million reads, sorted as one array,** took 9.5 to 10.4 s, but a column of notes then had three or four parts, each with its own copy of the common keys: 287 MB.
- **Appending each read directly to one of 256 lists** took 10.7 to 12.1 s. The search evicts the lists' ends between two reads.
- I had expected 10 ns for each read. The profile has no single cause: the table of frequent keys, its votes, the lists and the sort each miss the cache.

## What remains

The index does little for notes while the dictionary still gains common prefixes. After 10,000 new entries, 321 keys had changed; nine of them were markers that one block reads 94 to 508 times, so all ten blocks
were searched whole, as they were before this change. After 1,000 entries two blocks were searched in part, in under 0.1 s. Fewer markers for long labeled texts would shrink both the index and these searches, but change the dictionary's entries.

A slow worker's blocks are not indexed by the other holders, since each later search would then have to ask all of them for the index.
The leading worker still lists all released files for each search.
