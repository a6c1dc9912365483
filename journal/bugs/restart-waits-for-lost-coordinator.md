# A restart of all coordinators waits for a lost one

**Found by** a tester (a model). After a power loss, one of three coordinators did not return, and the other two elected no leader.

**Cause.** They cannot tell that from an old disk which hides a change that only the third holds.

**Not fixed.** [The workers cannot tell either](../workers-as-witnesses.md#restarting-without-a-lost-coordinator), as long as a purge is acknowledged while they are down.
An empty replacement for the lost coordinator ends the wait.

**Test.** `CoordinatorFaultTest.oldDiskElectsNoLeaderOnTheWordOfTheWorkers` asserts the wait, and that the change survives.
