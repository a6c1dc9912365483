# One full disk kept labeled values outside

**Found by** a tester (a model).

**Showed as.** 5 of 26 blocks were never withdrawn, `ingest --wait` hung, and the worker crashed at each attempt.

**Cause.** The search asked only a block's first live worker. That worker's `EntryTable` was a sparse mapping, where a store
on a full disk is a SIGBUS.

**Fix.** A failed batch is repeated block by block on up to four workers. Tables up to 4 MiB are on the heap, and a larger one
is written before it is mapped, so a full disk is an `IOException`. A read error in a large table still ends the worker, which
then builds it again.

**Test.** `BlockWithdrawalTest.anotherWorkerSearchesTheBlocksOfOneThatFails` and `DictionaryIndexTest` failed before the fix.
No test fills a disk under a large table.

**Cost.** One more write of each large table.
