# A coordinator kept a snapshot of the history that a forced recovery dropped

**Found by** a tester (a model).

**Showed as.** Three retired coordinators were forced before the one with later changes. It was then `UP` but appended
nothing, and the cluster stopped after two failures.

**Cause.** The [missing floor](forced-empty-replacements-outvote-surviving-catalog.md). Also, Ratis cannot truncate a
snapshot, and nothing compared the histories.

**Fix.** With the floor, the best running log wins. For a member that returns later, the catalog records the log index of each
recovery. A member that has committed that index without that recovery gets no floor, and tells the operator to move its
directory away. One whose snapshot lies within the few entries between the fork and that record is not recognized.

**Test.** `CoordinatorFaultTest.coordinatorWithASnapshotOfTheLostHistoryWaitsAndSaysWhy` failed before the fix.

**Cost.** One setting, and one field in the coordinators' reports.
