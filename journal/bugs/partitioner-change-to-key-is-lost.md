# partitioner-change-to-key-is-lost

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A routing tag that the partitioner removes stayed in the key.
- **Cause** The analysis ignored writes to the partitioner's arguments.
- **Fix** They are created as a reducer's are, so that a write is a finding.
- **Test** `ShuffleCodeTest.partitionsCopiesOnlyIfThePartitionerChangesNeither`.
- **Cost** Such a job maps by split, inside.
