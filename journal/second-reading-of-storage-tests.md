# A second reading of the storage tests

A developer (a model) who wrote none of them judged the changes to existing lines since bfbe6e28.

| Change | Verdict | Action |
|---|---|---|
| `ReplicaRecoveryTest` expected the leader's refusal in place of "belongs to another catalog" | Loosened: the worker's own refusal was no longer checked. | The original text is expected again, and then the leader's refusal too. |
| `ReplicaRecoveryTest` calls `forgetIncarnation` | Needed, since a client of the lost history must fail. But it turned the client's incarnation off, which no command does, and so [hid a bug](bug-first-calls-after-restore-are-refused.md). | It opens a new client. |
| `ReleasedClusterTest`: a fixture's name, two more rows, two more assertions | Stricter. The earlier rows and expectations are unchanged. | None. |
| `SimulatedGroup.endFaults` starts the lost member unless enough others are current | Weaker, and necessarily so: [the earlier expectation loses an entry](old-disk-rule.md#a-restart-while-another-voter-is-down). Nothing checked that a member still stays down, or that one lost long before is not needed. | Both are asserted now. The second [found a regression](bug-silent-fifth-voter-blocks-restart.md). |
| `SimulatedMember` passes the stopped members to `MembershipRule` | It follows the product, but it still readmitted before it retired. Seeds, ticks and faults are unchanged. | It retires first. |
| `RestartGuardTest` passes one more argument | No change in meaning. | None. |
| `RestoreTest` in place of the case restore-exposes-earlier-job-logs | Looser: it planted one file on one worker, ran no job and had no analyst. | An administrator's job prints a row before the restore, and an analyst's after it. Her `job logs`, and both workers' disks, hold only hers. |

## The unchanged script of that case

It waits for the untrusted worker to be `UP` after the restore. Only a call across the link can show that, and a restored catalog
must send nothing until the operator opens the link. This backup has no ingested file, but the lost history may have closed the
link, or labeled values that a later ingest or job would show. Printing `UP` without a call would be a false status. So the script
cannot pass its set-up; it needs `link open` before that wait.

## Changed during this reading

These need a reader of their own.

| Test | Change |
|---|---|
| `CoordinatorRecoveryTest.memberThatLostAnAcknowledgedWriteElectsNoLeaderWithoutIt` | With two empty disks it [expects a new incarnation](bug-majority-replacement-skips-new-incarnation.md). |
| `MembershipRuleTest` | One silent voter of five is retired. |
| `RestartSimulationTest.voteFromAnOldDiskIsCaught` | Its planted defect is a forced recovery at each start, which now hears the members that answer. The same seeds still catch it. |
| `CoordinatorGroupTest.oldDiskVotesForAMemberThatWasRetiredInItsTime` | The copy of a running member's disk starts again if a file is renamed meanwhile. It failed once on `raft-meta.conf.tmp`. |
