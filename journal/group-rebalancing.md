# Rebalancing between groups

## Problem

A block stayed in the group that it was uploaded to. A group that joined later held nothing and got no task, and a
group that had shrunk held too much. Sending the blocks again would use the link, which is the scarce resource.

## Decisions

The rejected options were not built.

**The target pulls.** The command names a block, a source group and that group's live members. The target's leader
derives the two owners by the same rendezvous hash as the source's leader, so the coordinator needs no replica locations.

**The source's removal is an ordinary surplus report, deferred.** Removing at once would fail the tasks queued in the
source, which would then run in the trusted pool. While the source drains it is also a fallback: if the target is lost,
the same deferred report makes the block resident in the source again. A failover forgets all moves, and the first group
to report a block keeps it.

**No move overshoots.** A move must leave the source at least as full per worker as the target. That lowers the sum of
bytes² / workers, so moves end. In `PoolStateTest`, an empty group of 2 beside a group of 6 takes its share of 400 blocks
with one copy each. The 5% tolerance and the 15 s wait are judgement, not measurement.

**One block in as many as there are groups.** Taking the newest or oldest blocks would give a new group whole files, and
a job over one file would then use one group.

## What went wrong

Block sources became worker IDs instead of member indexes. A merge task used the mask -1 for "any member", which had been
harmless as 64 indexes and now threw in the leader, so every merge ended its group's attachment. The unit tests and
`RebalanceTest` run no merge; `MergeTest` caught it, but was run only after the change was on the main branch.

`RebalanceTest` kills each group's leader while blocks move between real processes. The rate of moves, and a rebalance
during a large night, were not measured.
