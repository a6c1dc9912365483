# comparator-state-behind-library-call

- **Found by** a tester, which is a model, in the part "earlier suspicions".
- **Symptom** A comparator that ranks keys in a map from Guava gave another order.
- **Cause** A comparator's unlisted library calls counted as pure.
- **Fix** They count as state, apart from the calls of Hadoop's own comparators.
- **Test** `ShuffleCodeTest.sortsInMapTasksWhenAComparatorIsNotProvenToBeAFunction`.
- **Cost** A job whose comparator makes an unlisted call sorts in its map tasks, inside.
