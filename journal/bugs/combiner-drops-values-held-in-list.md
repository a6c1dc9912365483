# combiner-drops-values-held-in-list

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A reducer that reached its values through a list got none.
- **Cause** The values vanished in an opaque term, and nothing checked the prediction that they are never read.
- **Fix** Values that reach a library are refused. Each predicted call of `hasNext` and `next` announces itself, and `CombinedGroups` rejects any other, also if the reducer catches the rejection. A read by `forEach` or a stream is checked only for its kind.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): ValuesInList, ValuesByReflection, CaughtUnpredictedRead, the Unpredicted and LoopAfter cases; `JobWiringTest` unpredicted-read.
- **Cost** One static call for each read; a restart with ordered values after a rejection.
