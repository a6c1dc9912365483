# A second reading of the storage tests

A developer (a model) who wrote none of them judged the changes to existing lines since bfbe6e28.

| Change | Verdict | Action |
|---|---|---|
| `ReplicaRecoveryTest` expected the leader's refusal in place of "belongs to another catalog" | Loosened: the worker's own refusal was no longer checked. | The original text is expected again, and then the leader's refusal too. |
| `ReplicaRecoveryTest` calls `forgetIncarnation` | Needed, since a client of the lost history must fail. But it turned the client's incarnation off, which no command does, and so [hid a bug](bugs/first-calls-after-restore-are-refused.md). | It opens a new client. |
| `ReleasedClusterTest`: a fixture's name, two more rows, two more assertions | Stricter. The earlier rows and expectations are unchanged. | None. |
| `SimulatedGroup.endFaults` starts the lost member unless enough others are current | Weaker, and necessarily so: [the earlier expectation loses an entry](old-disk-rule.md#a-restart-while-another-voter-is-down). Nothing checked that a member still stays down, or that one lost long before is not needed. | Both are asserted now. The second [found a regression](bugs/silent-fifth-voter-blocks-restart.md). |
| `SimulatedMember` passes the stopped members to `MembershipRule` | It follows the product, but it still readmitted before it retired. Seeds, ticks and faults are unchanged. | It retires first. |
| `RestartGuardTest` passes one more argument | No change in meaning. | None. |
| `RestoreTest` in place of the case restore-exposes-earlier-job-logs | Looser: it planted one file on one worker, ran no job and had no analyst. | An administrator's job prints a row before the restore, and an analyst's after it. Her `job logs`, and both workers' disks, hold only hers. |

## The unchanged script of that case

It waits for the untrusted worker to be `UP` after the restore. Only a call across the link can show that, and a restored catalog
must send nothing until the operator opens the link. This backup has no ingested file, but the lost history may have closed the
link, or labeled values that a later ingest or job would show. Printing `UP` without a call would be a false status. So the script
cannot pass its set-up; it needs `link open` before that wait.

## Changed during this reading

Another developer (a model), who wrote none of these, judged the changes to existing lines since fc11e430. None had to be restored.

| Test | Change | Verdict |
|---|---|---|
| `CoordinatorRecoveryTest.memberThatLostAnAcknowledgedWriteElectsNoLeaderWithoutIt` | With two empty disks it [expects a new incarnation](bugs/majority-replacement-skips-new-incarnation.md). | As strict. The faults and every earlier assertion remain, and the earlier client's refusal is required. With an old disk that client must still work. |
| `MembershipRuleTest` | One silent voter of five is retired. | Reversed, and as exact. The earlier expectation guarded a real property, whose loss is [an open bug](bugs/retired-fifth-coordinator-cannot-restore-majority.md) and now has its own script. |
| `RestartSimulationTest`, the main test | A positive sum of retirements became "any seed has one". | Equivalent, with one more assertion. Seeds, ticks and faults are unchanged. |
| `RestartSimulationTest.voteFromAnOldDiskIsCaught` | Its planted defect is a forced recovery at each start, which now hears the members that answer. | Stricter: the same seeds must catch a smaller defect. |
| `CoordinatorGroupTest.oldDiskVotesForAMemberThatWasRetiredInItsTime` | The copy of a running member's disk starts again if a file is renamed meanwhile. It failed once on `raft-meta.conf.tmp`. | As strict. Only the set-up is repeated, from an empty target and before the voters change. |
| `LeaseTableTest` in place of `LeaderStateTest` | Leases are in the catalog, and a zero horizon replaces an absent one. | As strict: the same three times and bounds, now across a snapshot. A new leader inherits the leases, so the first assertion covers a new catalog instead. |

## Two empty disks and a retired voter (78252490)

A third developer (a model), who did not write it, judged the change to `memberThatLostAnAcknowledgedWriteElectsNoLeaderWithoutIt`
from the test, `RestartGuard` and `MembershipRule`, without the failed run's log.

**The test was wrong, not the system.** It raced with the retirement of the stopped follower. Once the leader and one follower
are the only voters, every commit needs both, including one that readmits the third. So the leader's log holds every
acknowledged change, and `RestartGuard.hasEmptyMajority` is right to begin no incarnation. While a retirement is incomplete, it
also counts the previous voters.

**The replacement is stricter.** `TWO_EMPTY_VOTERS` keeps every assertion and timeout, and stops the leader first, so that its
log retires neither follower. That the second follower may now receive the write changes nothing, since its disk is deleted.
`EMPTY_VOTER_AND_EMPTY_RETIRED_MEMBER` forces the race's other outcome, and requires that the earlier client still works and finds
the write. `OLD_DISK` keeps its faults and assertions. No case forces a stop in the middle of a retirement; none did before.
