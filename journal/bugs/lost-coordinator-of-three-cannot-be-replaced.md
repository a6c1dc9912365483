# A lost one of three coordinators could not be replaced

**Found by** a tester (a model), following the manual. `catalog reconfigure` always exited with 3.

**Cause.** It needed an answer from every listed coordinator, the lost one too. Behind that, Ratis refuses to add two voters to two.

**Fix.** A listed coordinator that does not answer is recorded as absent, and is admitted once it runs and knows the voters. New voters are added one at a time where Ratis needs that.

**Test.** `CoordinatorAvailabilityTest.lostOneOfThreeIsReplacedByAddingTwoAndRetiringTwo`, which failed on each cause.

**Cost.** The command can succeed with fewer voters than are listed, and says so. `audit` and `audit prune` still exit with 3 until the lost coordinator is retired.
