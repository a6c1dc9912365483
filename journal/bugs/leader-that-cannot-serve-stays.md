# A leader that could not serve stayed

**Found by** testers (models). A leader that could not call its peers' service ports refused every read for as long as the fault lasted. One that repeated a failing
admission stayed without a majority. By reading, so did one that no gateway reached.

**Cause.** Only Ratis's heartbeats deposed a leader, and Ratis skips that check during an admission. Only workers counted toward a handover.

**Fix.** The leader runs a read's confirmation every second, and steps down after three failures and 5 s. A member refuses its vote to a candidate that cannot probe it,
or the same leader would return. The gateways call every coordinator, and together count as one worker. A leader that only clients cannot reach still stays: no node can tell.

**Test.** `CoordinatorAvailabilityTest`: `leaderThatCannotProbeItsPeersHandsOver` and `leaderThatNoGatewayReachesHandsOver` failed without their fixes.
`leaderThatRepeatsAFailingAdmissionStepsDownWhenItIsCutOff` passed without it in one run, probably since Ratis's own check fell between two admissions.

**Cost.** One or two probes a second from the leader, and one call a second from each gateway to each coordinator.
