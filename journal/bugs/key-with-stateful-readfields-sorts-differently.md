# key-with-stateful-readfields-sorts-differently

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A key with an optional field that `readFields` does not clear sorted and grouped differently.
- **Cause** The comparator's reused keys were not part of its state.
- **Fix** A `readFields` that does not replace all that it writes, and a comparison that changes a key, make the job sort in its map tasks.
- **Test** `ShuffleCodeTest.sortsInMapTasksWhenAReusedKeyKeepsState`.
- **Cost** Such a job maps by split, inside, also if it never reads the stale field.
