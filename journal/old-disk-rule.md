# A coordinator on an old or empty disk

## Problem

Raft assumes that a member remembers what it acknowledged, and Ratis 3.3.1 trusts whatever disk it starts on.
`CoordinatorRecoveryTest` has the leader and one follower acknowledge a write, stops all three members, rolls that
follower back, and starts it with the member that missed the write. With `RestartGuard` letting every message through,
the two elect a leader that answers NOT_FOUND for the acknowledged path: once with an old disk and once with empty
disks, in one run of each. With the guard, both runs answer UNAVAILABLE until the old leader returns, and then find it.

## Options

Only the last was built; the others were rejected from Ratis's source.

| Option | Objection |
|---|---|
| Detect the rollback from the disk | An old disk is a valid disk. |
| Read the log, probe the peers, rewrite the term file, then start Ratis | Depends on Ratis's file formats, or starts it twice. |
| Hold back the first election with a long timeout | The sleep cannot be cut short, and a restart of the whole cluster needs a candidate. |
| Filter inbound Raft messages against a floor | Ratis offers no filter on outbound votes, so a member can still stand for election. |

## Choice

Every start is treated as a possible rollback. The member refuses all Raft messages until enough peers to intersect
each of its majorities have reported their term and last entry. The best report is its **floor**. It then refuses a
candidate whose log is below the floor, a vote in a term up to the floor's, and a leader of a lower term. A candidate
needs at least one other vote, so the voter asks the candidate for its floor and enforces that too, which closes the
gap in the table's last row.

The log floor is probed again until the member reaches it. Otherwise an uncommitted entry on a peer that then died
would block every election.

## What failed

- **A wiped follower never caught up under the same leader** (no progress in 60 s, with and without a snapshot). Ratis
  never lowers a match index within a term, so an idle leader did not resend the entries, and it would have counted
  them towards commits. The leader now reports its match indices, and steps down when a follower finds its own log
  shorter. That costs one election, and only after a real rollback.
- **One intact disk and one empty disk elected nobody** (20 s timeout, twice). A Ratis candidate with committed entries
  ignores voters that report an empty log. The floor makes such votes safe, so the guard removes the last entry from
  vote replies, which Ratis accepts as an older release's.
- **A restored snapshot vanished.** Ratis clears a group directory that it has not formatted, so restore formats first.

## Five members: the peer that does not report

With three members every peer reports. With five, the reports may omit one, X, and the floor says nothing of what X
still counts. Ratis 3.3.1 commits by the sorted match indices (`LeaderStateImpl.updateCommit`), which a failed append
never lowers (`FollowerInfoImpl.updateMatchIndex`), and it keeps a granted vote for the whole election. That left two
windows, of which only the first was known:

1. Leader X holds A's acknowledgement of an entry. A forgets it, and hears from B, C and D, which lack it. X then
   reaches B and commits with two real copies. A, C and D can elect a leader without the entry.
2. Candidate X holds A's vote in a term that B, C and D have not seen. A votes again in that term: two leaders.

| Option | Objection |
|---|---|
| Wait for the leader's report | There may be no leader, and a candidate is not known. |
| Wait for all four | One dead member then blocks every restart, as with three. |
| Raise every reporter's term by one | X's term can be any amount higher, and each restart would cost an election. |
| Let X compare its match index with A's log | An acknowledgement that X has not read yet passes the comparison. |
| Fence X at the reporters | Chosen. It costs nothing when all report, or when X is dead. |

A tells each reporter which peers were silent. The reporter first fences them and then reads its log. It answers a
fenced peer again only in terms above the one that this peer later reports. Every majority of X that counts A also
holds a reporter. That reporter either answered X before the fence, and then its report covers the entry or the term, or
never answers X in that term. A peer that did report is covered by its own position.

Three details came from checking that argument. A request can be past the filter and not yet in the log when the fence
is set, so replies are filtered too. Fences are in memory, so a restarted member takes over those of its reporters. And
one reporter can learn X's term later than the others, after X has won a new election; it then asks X to step down.

`RestartGuardTest` has both windows on five real guards. `CoordinatorGroupTest` wipes one of five real members while the
leader answers Raft but no probe.

## Changing the members

Ratis changes the voters through a joint configuration. An old disk can name old voters, so the guard takes the voters
from the most current log among the reports, and needs enough reports for both halves of a joint configuration.

Suppose that the reports suffice for that configuration K. Its successor commits only with a majority of K, or of K's new
half, and the reports intersect every such majority. So a committed successor would have been reported, and K is the
last committed configuration or an uncommitted successor of it. Every quorum of a neighbouring configuration contains a
majority of one of K's halves, so the argument above holds for it, and silent peers are fenced whether they vote or not.

The rest is enforced where the change is made. Every voter must know the new members before they are added. Fewer are
added than stay, so empty members cannot form a group of their own. There are at least three voters, since a single
one elects itself without a message.

## The floor that nobody held

A report used to be the better of a member's log and its floor. Two restarted members heard of the leader's uncommitted
entry, the leader lost it, and each then confirmed the other's floor for ever.

| Option | Objection |
|---|---|
| Report only the own log | Of five members, two that lose their disks in turn would hide an acknowledged entry while its last holder is silent. |
| Drop reported floors when every voter has answered | The cycle stays when the leader is dead for good. |
| Pass on only what a reporter knew to be committed | Chosen. If that entry is gone, an acknowledged change is lost, and waiting is right. |

The log floor also ends once the member has reached it. A later leader may replace that tail by entries of a lower term.

## Damaged disks

| Option | Objection |
|---|---|
| Fix each writer in Ratis | It would mean copying its classes, and covers neither a power loss nor a bad sector. |
| Ratis's `WARN_AND_RETURN` | It deletes what it cannot read, and fails on a gap between segments. |
| Start empty on any damage | A power loss can tear the tails of all members. |
| Cut the directory back to a valid one before Ratis opens it | Chosen. The rule above already covers every valid disk. |

Ratis writes `raft-meta`, `raft-meta.conf` and a snapshot's checksum through a stream that renames its file even after a
failed write. The first is rebuilt from the last entry's term, the second from the snapshot and the log, and the third after the snapshot's
own checksums have passed. What is cut off is kept, until a later purge, since it holds paths.

A member whose term could not be written exits. The first detector compared the stored term with the one in memory under
the division's lock. It failed 3 of 23 tests, since Ratis 3.3.1's election thread locks a wrapper object instead. The
detector now waits for an empty file, or for 5 s without a temporary one.

## Retiring a silent voter

[Only three voters still retire one](absent-voters.md).

Two voters need each other, as three with one dead do, so the retirement costs nothing while the third is away. It costs
once that one returns: a second failure before the readmission stops a group that would have had a majority. Every voter that
is silent for 20 s is retired all the same, since a restart of all members needs its report. Ratis's listeners would have recorded who may
return, but promoting one did not work in the survey of dependencies, so a catalog setting does.

## The simulation

`RestartSimulationTest` runs the real guard on a model of Raft. The model has Ratis's habits that matter here: a match index
never falls, and a member refuses a candidate that its own log does not name. After the fix of the floor it found three more
outages, and no lost entry.

| Finding | Failing seeds, 3 and 5 members | Fix |
|---|---|---|
| A member that was being readmitted had the longest log, and set a floor that no voter could reach. | 53 and 5 of 5,000, with two faults of the model | Only the voters' logs count. |
| An old disk named other voters, and refused the only member with the whole log. | 15 and 0 of 50,000 | The guard grants that vote itself, and records it as its floor's term. |
| An old disk had a long tail of another term, and passed for the log that the leader had matched. | 0 and 3 of 50,000 | A leader steps down unless the restarted log ends in its term. |

60,000 seeds of each size then passed, in 30 s.

## A restart while another voter is down

Of voters L, A and B, suppose that B is silent and A restarts. In one execution B has died and A's disk is intact. In another, L
was cut off, A and B committed an entry, B died, and A is back on a disk from before the cut. L and A see the same in both, so
no rule elects a leader in the first and keeps the entry in the second. What can be shortened is the time until B is retired. A
stopped B needs the reports of both others anyway, so retiring it costs nothing, and the leader does so as soon as B's host
refuses a connection. A wrong diagnosis is an ordinary change of the voters, and loses no entry.

The same holds for five. Four members that restart without the fifth cannot tell a power loss from two rollbacks that hide an
entry which only the fifth still holds. So a report counts only if its member has caught up, unless every voter reports.

In detail: X commits an entry with A and B while C and D are down. X stops, and A and B return on copies of their disks from the
moment at which C and D stopped. The four disks are then byte for byte those of a power loss at that moment, and X is silent in
both executions. Clocks do not help, since a power loss may last any time. Nor does a mark of a clean shutdown, which a copy can
hold too. Inode numbers would expose a copied directory, but not a restored volume. bfbe6e28 elected a leader in both executions,
and so lost the entry in one. The operator's remedy loses nothing if the disks are intact: an empty replacement for X reports.

## Limits

- With three members, a restart waits for both peers until one of them is retired: about a second after its process has stopped,
  and 20 s after its host has fallen silent.
- With five, a restart of all waits for a voter that was lost during it, or in the 20 s before, until it is replaced.
- A retired voter, one of three, cannot help to elect a leader, although it may have returned.

## Keeping a silent fifth voter

A reviewer (a model) proposed never to retire one of five voters automatically. A paused or partitioned fifth member could then complete
a majority after two others fail. The simulation of `RestartSimulationTest` ran 100 seeds of five members under each rule:

| Rule | Seeds that fail under random faults | Seeds without a leader after one lost host and a restart of the rest |
|---|---|---|
| Retire every absent voter | 0 | 0 |
| Keep one absent voter of five | 0 | 100 |
| Keep one silent voter of five, and retire a stopped one | 0 | 100 |

A dead host is silent, just like a paused one, so the third rule gains nothing. Under either proposal, one lost host and any power loss
stop the cluster until that host is replaced. The present rule stops it only if three of five fail, the last two within a retirement's delay,
and starting those two ends the outage. So the rule stayed, until [a fourth rule](absent-voters.md) replaced it.
