# partitioned-value-misses-mapper-static

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A partitioner read the wrong label from a value whose `readFields` uses a static field that `setup` sets.
- **Cause** `ShuffleCode` did not search the value class for shared state.
- **Fix** It does so for a job with its own partitioner.
- **Test** `ShuffleCodeTest.partitionsTheMappersOwnValueWhenItReadsAStaticFieldOfTheMapper`.
- **Cost** Such a job sorts in its map tasks, inside.
