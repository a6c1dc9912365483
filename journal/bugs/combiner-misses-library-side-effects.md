# combiner-misses-library-side-effects

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** `Matcher.appendTail` and a list view of an array gave wrong counts.
- **Cause** Any method of a known class was modeled as changing its receiver at most, and a view as a copy.
- **Fix** `ModeledMethods` lists the methods, none of which changes a parameter. An object under a view or in a collection must not change. `parse` has a model only if no pattern has a zone.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): MatcherAppends, ViewOfChangedArray, ParsesZones, ElementChangedAfterInsertion.
- **Cost** Loops with an unlisted call, including all of `Calendar`, get ordered values.
