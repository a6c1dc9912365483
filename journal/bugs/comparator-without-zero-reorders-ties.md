# comparator-without-zero-reorders-ties

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** Under `a > b ? -1 : 1`, ties had another order than on the reference.
- **Cause** The result depends on which pairs are compared, and nothing noticed that.
- **Fix** `OrderCheck` tests each merged key against itself, its predecessor and the first of its ties. A violation restarts the job under `StatefulSorter`. A comparator that is not transitive is noticed only where these pairs show it.
- **Test** `OrderedGroupsTest.reportsAnInconsistentComparatorEvenIfTheReducerCatchesIt`; `JobWiringTest` never-equal.
- **Cost** Up to four more comparisons for each distinct key that is not in natural order; a restart inside; the new `FAILURE_KIND_INCONSISTENT_ORDER`.
