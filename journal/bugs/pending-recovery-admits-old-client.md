# A client of a lost history was served after a majority's replacement

**Found by** CI, in one run of `CoordinatorRecoveryTest.memberThatLostAnAcknowledgedWriteElectsNoLeaderWithoutIt` under load.

**Showed as.** Two of three coordinators returned empty, and a client of the earlier incarnation got an answer. Over 30
repetitions were run to show it again, and were inconclusive, so the causes are from reading.

**Causes.**

- Only a probe's request carried pending recovery IDs. A member skips its own check for a lost majority once it sees a peer's
  floor, so two members could elect a leader, which served with the link open, before the third had probed them again.
- A coordinator that did not lead yet admitted a call of the earlier incarnation, which could then run in the next.

**Fix.** Answers carry the pending IDs too, so whoever sees the floor knows of the recovery. No call is admitted while one is pending.

**Test.** `CatalogHistoryTest`; each method fails without its half of the fix. The fault test is unchanged.

**Cost.** One field in `CoordinatorState`, within the unreleased protocol 2.
