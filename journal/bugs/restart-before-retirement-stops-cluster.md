# A restart soon after a death stopped the cluster

**Found by** a tester (a model), whose part was consensus. Of three coordinators one died, and another restarted 3 s later.

**Cause.** The restart needs the report of the dead voter, which was retired only after 20 s.

**Fix.** The leader retires a voter as soon as its host refuses connections. What remains, a restart within about a second or
beside a host that is only silent, cannot be made safe: see [the
argument](../old-disk-rule.md#a-restart-while-another-voter-is-down).

**Test.** `CoordinatorFaultTest.stoppedVoterIsRetiredAtOnceSoThatAnotherCanRestart`.

**Cost.** Each restart of a coordinator changes the voters twice.
