# marked-values-exhaust-heap

- **Found by** a tester, which is a model, in the part "stress".
- **Symptom** A reducer that marked a group of 600 MB exhausted the heap.
- **Cause** Marked values were held outside the spill budget.
- **Fix** They are in an `EntryLog`, which spills, as are the values of `StatefulSorter`. That sorter's keys count against the budget, but stay in memory.
- **Test** `OrderedGroupsTest.spillsMarkedValues` and `spillsTheValuesOfASortInTheMapTask`.
- **Cost** Two file reads for each spilled value.
