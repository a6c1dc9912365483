# A leader that could not call the workers kept leading

**Found by** a tester (a model).

**Showed as.** Under a one-way partition every publication failed with "0 replicas", and all nodes were `UP`.

**Cause.** Only the workers' calls to a coordinator were counted.

**Fix.** A coordinator answers each contact with a call of its own, and counts the worker when that succeeds.

**Test.** `CoordinatorFaultTest.workerCountsOnlyForACoordinatorThatCanCallIt` failed before the fix.

**Cost.** One small call a second from each coordinator to each worker.
