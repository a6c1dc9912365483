# A member that could not catch up blocked all admissions

**Found by** a tester (a model). One of five coordinators returned behind a firewall. Each other one that restarted then stayed retired, until two voters were left.

**Cause.** The leader always tried the first retired member.

**Fix.** Five voters [retire nobody](../absent-voters.md). Where several members still wait, as after an upgrade or a `catalog reconfigure`, the leader takes them in turn.

**Test.** `CoordinatorAvailabilityTest.memberThatCannotCatchUpBlocksNoOtherAdmission` failed without the turns. The tester's script waits for a failed admission, which no longer occurs in it,
and passes without that line.

**Cost.** None.
