# Two old disks of five lost an entry

**Found by** a tester (a model), whose part was consensus. Four restarted members elected a leader while the last holder was
down.

**Cause.** The reports of members that had just restarted counted as current.

**Fix.** They count only when every voter reports; see [the
argument](../old-disk-rule.md#a-restart-while-another-voter-is-down).

**Test.** `CoordinatorFaultTest.twoOldDisksElectNoLeaderWhileTheLastHolderIsDown`. `RestartSimulationTest` used to expect a
leader when one of five never returned from a restart of all; it now starts that member unless enough others are current.
10,000 seeds of each size passed.

**Cost.** Availability: after a power loss of five coordinators, one that does not return needs an empty replacement. So do two
restarts while a third voter is down and not yet retired.
