# A leader that half of the workers could not reach stayed

**Found by** a tester (a model), whose part was storage. Jobs waited for a second worker.

**Cause.** A worker called a follower only when the leader did not answer.

**Fix.** Each worker contacts every coordinator once a second.

**Test.** `CoordinatorFaultTest.leaderThatHalfOfTheWorkersCannotReachHandsOver`.

**Cost.** One empty call for each worker, coordinator and second.
