# A column of hashes ended every trusted worker

- **Found by** a tester (a model).
- **Showed as:** After an ingest of a million rows with 512 hexadecimal digits each, the workers exited 24 to 29 times in 150 s, and `ingest --wait` did not return.
- **Cause:** `PostingsRecorder` kept a heap table of all keys that the search of one column read, without a bound.
- **Fix:** It writes its postings after 3.9 million reads, and a column may have any number of them. See [building the index](../index-recording.md).
- **Test:** `PostingsRecorderTest.logOfDistinctKeysIsWrittenWheneverItIsFull`; `TokenIndexTest` also runs with small logs.
- **Cost:** A key that several parts of such a column read is stored in each.
- **What remains:** No worker exited in two runs of that ingest, but at a load average of 150 and more it did not end within 150 s. Nearly every key of such a column is distinct, so its index is many times
  its size, and uses up the share of the disk that other tables' indexes need.
