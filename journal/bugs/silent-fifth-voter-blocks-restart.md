# A long-dead coordinator blocked the restart of the other four

**Found by** a developer (a model), comparing the restart rule with that of bfbe6e28.

**Showed as.** One of five real coordinators was paused for 45 s, and the others restarted. They had no leader for the 60 s of
the script; bfbe6e28 had one.

**Cause.** A regression. Since the fix for two old disks, a restart of all members needs every voter's report, but
`MembershipRule` still kept one silent voter of five.

**Fix.** Every voter that is silent for 20 s is retired. A voter that is lost during the restart itself must still be
replaced; see [the argument](../old-disk-rule.md#a-restart-while-another-voter-is-down).

**Test.** `RestartSimulationTest.restartOfAllMembersDoesNotWaitForAHostThatWasLostEarlier` failed for five members before the
fix. Both simulations then passed 3,000 seeds of each size. `MembershipRuleTest` had asserted the fault, and now asserts the
retirement.

**Cost.** If two more members fail before a paused and retired one is readmitted, it cannot complete their majority.
