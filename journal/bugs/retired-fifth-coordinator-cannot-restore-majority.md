# A retired fifth coordinator cannot complete a majority

**Found by** a tester (a model). It is the cost of [retiring every silent voter](silent-fifth-voter-blocks-restart.md).

**Showed as.** X, one of five coordinators, was paused for 35 s. A and B then died together, and X resumed. C, D and X elected no
leader.

**Cause.** Two of the four voters ran, and only a leader readmits X.

**At first not fixed**, since no rule gives all three of these once X has long been silent:

1. A, B, C and D can restart without X.
2. C, D and X can elect a leader without A and B.
3. [Two old disks](two-old-coordinator-disks-lose-entry.md) lose no entry that a third member holds.

By 2, C, D and X commit an entry. X falls silent again, C and D return on their earlier disks, and A and B restart. The four see
exactly what they see in 1, so they elect a leader without the entry, against 3. bfbe6e28 gave up 3, which loses data. Giving up 1
stops the cluster after one lost host and any power loss or upgrade. Giving up 2 stops it only after three of five have failed, two
of them before either is retired. Starting A and B, if need be with empty disks, or a forced recovery ends that outage.

**Second reading.** Another developer (a model) checked the argument, and agrees. It does not help that C, D and X have not
restarted in 2, since the rollback follows their commit. Nor does recording X's return first: only C, D and X can hold that
record. The manual promises 1 and 3, and the retirement. So the outage remains a limit, and a regression in availability
against bfbe6e28, which kept one silent voter of five and restarted on three reports.

**Fix.** Five voters [retire nobody](../absent-voters.md). That gives 1 and 2, and 3 except in the execution above, which the workers' marks expose.

**Test.** `CoordinatorAvailabilityTest` asserts 1 and 2, and `CoordinatorFaultTest` 3. The test of 2 failed with the retirement.

**Cost.** A third member cannot restart while two are down.
