# Coordinating a large ingest

The developer is a model. Figures are from one shared machine with a load average of 100 to 350, so they are CPU times and counts unless marked.

## Problem

On [70 trusted machines](full-size-table.md), 573 of an ingest's 967 s went to coordination: 308 s to the dictionary's merge on one worker, 192 s to one slow machine,
38 s to the client alone, and 35 s to the second read of all files.

## The merge

| Option | Verdict |
|---|---|
| Keep one worker, and read its spool through buffers | Linear, but 36 billion entries take one core over 40 minutes. |
| Rounds of a distributed merge sort, with intermediate blobs | Not built. It replicates all entries two or three times, and would copy purged entries into new blobs. |
| **One task for each range of hashes, which reads its part of every segment** | Chosen |

Entries are uniform hashes, so a range's position in a segment is known to within 2 square roots of its length. A task reads that part, checks that it reaches beyond the range on both sides, and otherwise reads the
whole segment. The blob's page checksums cover the part, and the first range checks the header. The task sorts 2 million entries at a time, and reads those runs back once. The stored format is unchanged.

The client runs the ranges as file tasks, so they report progress, stall only without it, are repeated alone, and end with the client. The call with a timeout of 10 minutes is gone.
There is one range for each 16 MB, and at most two for each worker, so the number of reads is linear in the segments.

One task on one thread, with the segments in memory. They are 24 real ones of 1.9 MB, repeated, which sort faster than distinct ones.

| Segments; ranges | CPU time | Fetched | Spool read |
|---|---|---|---|
| 119; 14 | 0.11 s | 18 MB | 16 MB |
| 1,190; 135 | 0.16 s | 35 MB | 17 MB |
| 11,900; 140 | 1.2 s | 348 MB | 163 MB |

The middle row is the size of the large run, whose one worker read 294 GB. Calls are not included: each task makes one for each segment. No task had to read a whole segment.

The merged file now has a short segment at the end of each range, so a worker sizes its index by the longest one.
A first version failed the command if a purge had fenced the merge without changing the dictionary's files; the old client's retries had hidden that race.

## A slow worker

| Option | Verdict |
|---|---|
| The slow worker sends its batches to others, as for one large file | It sends each byte twice, and still cuts the blocks. |
| Another worker reads the file remotely | A converted file is read twice, and a columnar one with a seek for each chunk. |
| **Another worker copies the file once, and runs the whole task** | Chosen |
| Also repeat the slow worker's running tasks | Not built. It saves at most one file's time, and loads that worker further. |

A worker takes such a task only when it has none of its own and the owner has no free slot. The scan's checksum verifies the copy. A helper's failure never fails the ingest: the owner runs the task, and that helper takes no other.
Scans are not moved, since sending a file costs about as much.

Three workers of one core ingested 12 files of 30 MB each, and the third was paused for 60% of the time. One run each, with equal contents afterwards:

| | Files copied | The workers' CPU seconds | Wall time, at very different loads |
|---|---|---|---|
| Without moving | 0 | 49, 49, 46 | 206 s |
| With moving | 8 | 52, 51, 36 | 163 s |

## The second read, and the client

A file's own unlabeled copies cancel its candidates, and up to 16 other files become witnesses. All files were read again for both. The first pass already derives a batch's unlabeled keys, so it now keeps them,
4 MB for a wide file, and clears the file's candidates at its end. Scanning two wide files took 8.4, 8.1 and 7.8 s with the second read, and 6.1, 5.5 and 5.5 s without, in alternating runs.

My first version kept the keys of all public columns, and took 13 s: half of the columns never have a candidate, and their numbers are the dearest to spell. A batch now keeps those of the columns with a candidate so far.
The first three batches are kept whole, since they may precede one. A file whose column gets its first candidate later, or with over 48 MB of keys, is read again at once.

Only possible witnesses are still compared: all files up to 128 and 4 GiB, and otherwise a sample of at least 16. **So a large ingest may exempt fewer values**, namely those whose only unlabeled copy is in another file outside the sample.
They are withheld. Smaller ingests choose the same witnesses as before, up to 2 million candidates.

By reading, the client's 38 s were 16 rounds over the cleared keys of all 1,190 files, and the writes of up to 17 segments for each file. The rounds now cover 16 files and only the keys that are left. The writes remain.

## Tests

`SegmentMergerTest` fails if a part of a segment is trusted without the check of its ends, `DictionaryMergeTest` if a range skips a block of the earlier file, `FileTaskDispatcherTest` without moving, and `ValueScanTest`
if the kept keys are taken to cover a late column. Each was seen to fail.

## Not changed: epochs that end during an upload

Three of 15 group leaders stepped down in 430 s of a rate-limited upload. On a fast link other members receive the uploads, so the leader hears only one connection's heartbeats. If a quarter of the packets are lost, five or six
losses in a row back TCP off for over 8 s; of 6,500 heartbeats, 2 to 6 would meet that (calculated). It was not reproduced, and the leader now logs this timeout.

Counting the members' uploads as signs of the gateway would let a delayed upload extend the 20 s after which a command relies on its refusal. Each event cost one group 1.5 s and about six blocks, while the others kept the link busy.
