# Four empty coordinators outvoted the restored one

**Found by** a tester (a model), whose part was operation. They started first, created a new catalog, and the restored member
applied their log to its own state.

**Cause.** Four empty members were enough reports for each other.

**Fix.** A report counts only if its member has caught up, unless every voter reports, so only all coordinators together
create a catalog. Members whose logs start from different restores ignore each other, and say so.

**Test.** `CatalogIncarnationTest.nothingOfTheLostHistoryIsUsedAndIngestWorks` with five coordinators, and
`CoordinatorFaultTest.coordinatorThatMissedARestoreWaitsAndSaysWhy`.

**Cost.** The first start, and the start after a restore, need every coordinator.
