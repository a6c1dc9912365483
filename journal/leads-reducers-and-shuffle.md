# Leads about reducers and the shuffle

| Lead | Result | Test |
|---|---|---|
| A reducer that reads no values skips `readFields` | Real. Its checks are now evaluated for every value, and a `readFields` that changes a static field prevents the combiner. | IgnoresUnreadableValues, IgnoresCountedValues |
| Two `MarkableIterator` jobs of one `--reference` batch collide | Both spilled to the same file name. Each job now has its own directory. The test shows the directory, not the race. | `ReferenceSemanticsTest` |
| `KeyFieldBasedComparator` with `-k1,1nr` gave 463 groups against Hadoop's 464 | The data was not kept. Hadoop's comparator is not transitive under `-n`: it finds 1.0 = 1 and 1 = 1.00, but not 1.0 = 1.00, and it is inconsistent on text that is no number. Groups then depend on the sort algorithm, which is the likely cause. `OrderCheck` restarts such a job with the reference's sort where the merged keys show it. | None of its own |
| State in `readFields` behind a library call | An unlisted call in a key's `readFields` counts as state; in a value's, it prevents the combiner. | `ShuffleCodeTest` |
| `StatefulSorter` and `MergedRecords` exceed the budget with large values | The sorter's values spill, and the merge's fan-in follows its largest frame. `StatefulMerge` still holds one frame of each run. | `OrderedGroupsTest` |
| A field that reflection replaces keeps its inferred class | Real. No field's class is inferred if the reducer's code can write fields reflectively. | ReplacedByReflection |

## Further faults

After the fixes, their author compared 169 more hand-written reducers with ordered values, in one process. Fourteen differed.

| Fault | Test |
|---|---|
| An accumulator that is null or of another class threw only on the reference | DereferencesLast, CaughtCastOfMapValue |
| Caught failures of an array store and of a lock on null were not counted | CaughtArrayStore, CaughtLockOfNull |
| A sorted stream was modeled as running at `sorted`, not at its terminal operation | ChangesStateAfterSorted |
| A static initializer that only the loop triggers never ran | InitializesClassInLoop |
| A logged object's `toString` changed state | LogsCountingObject |
| An `AtomicLong` was read as an immutable `Number` | ReadsAtomicAsNumber |
| A callback before the loop replaced an accumulator, or changed the key | CallbackReplacesAccumulator |
| Under a grouping comparator, the key was read before `next` | ReadsKeyBeforeNext |

A loop that may catch a failed static initializer, or trigger one that uses its accumulators, gets no combiner; see
`bugs/combiner-ignores-class-initializer.md`.

## What no longer combines

The analysis was run before and after on each reducer class of the benchmark, the clinic and the five report sets, with
each mapper of its value class: 474 pairs, without their bundled libraries. **None changed**: 331 are folds, 63 keep
distinct values, and 80 are ordered. Of their keys, only set E's `PatientDate` changed. It uses
`WritableUtils.writeString`, so with several reducers it would map by split; its report has one reducer.

`ReportScoreTest` then ran each set on a cluster, and every job was exact. Sets A to E split 51 of 52, 52 of 53, 43 of 44,
43 of 46 and 40 of 43 reducers. Seven of the nine others follow a replayed mapper, whose output is not combined, and the
two remaining reducers, both in set D, were ordered before as well.

## Tests against the earlier code

The new tests were run against the earlier sources and failed, except for those that guard behavior which was already
right (among them UnlistedCall and CaughtUnlistedCall). The two new jobs of `JobWiringTest` were not run against them, and
the sorter's test cannot be, since its constructor changed. The cases of "Further faults" failed as drafts.
