# Absent voters keep their votes

## Problem

A restart needs the reports of the other voters, so the leader used to remove each absent voter from Ratis's configuration, and to add it again
later. Every restart of a coordinator thus changed the voters twice. Testers (models) traced four faults to that: two leaders, a member
that stayed `RECOVERING`, an admission that blocked all others, and three of five members without a leader.

## Options

[No rule](bugs/retired-fifth-coordinator-cannot-restore-majority.md) gives five members all of the first three columns.

| Rule | Four restart without a lost fifth | Any three that run elect a leader | Two old disks lose nothing that a silent member holds | One of three restarts beside a dead one |
|---|---|---|---|---|
| Retire every absent voter | Yes | No | Yes | Yes |
| Retire nobody | No | Yes | Yes | No |
| Retire nobody, and restart on any three reports (bfbe6e28) | Yes | Yes | No | No |
| Five only record an absence, and three retire | Yes | Yes | Unless that member was absent on both disks | Yes |

Without any retirement, one lost host and a later upgrade or power loss stop the cluster. The lost one of three could not even be replaced, since
the others must restart to learn of new members.

## Choice

The last rule. The leader records an absent voter in the catalog, and each member copies that list to a file, since it applies no log
before it has a floor. A restart may omit one voter that the most current reported log lists as absent.

Any majority of five has two members among the other four, so one old disk hides nothing. The fences cover the omitted voter as before.
A disk that lists X holds every entry that was committed before X's absence. So a loss needs all of this: X returns and commits with C and D, A and B miss
that entry and X's return, X falls silent again, and both C and D come back on disks from X's absence. [The workers](workers-as-witnesses.md) then expose the loss.
The earlier rule lost an entry to two old disks too, once it had retired two voters and a third lagged.

Three voters have no such margin, so they still retire one. At most one member then waits for its admission, and
[the voters in memory follow the log](bugs/stale-voter-set-elects-second-leader.md).

## Cost

With two of five down, a third cannot restart: it may have committed with those two, and forgotten that. Retiring both used to allow it.

## Tests

`RestartSimulationTest` runs the new rule on the model of Raft. `RaftGroupFaultTest` runs real Ratis members, since the model cannot have Ratis's
own defects. It separates any two groups whose reported voters give each a majority, and writes on both sides.

On bbf7751b, with only the partition hook added, seeds 1, 2 and 4 of the first four found a member with outdated voters, within 4, 4 and 7 rounds. The first version of
the test looked for the two groups too early to exploit that. Once it waited for equal logs, seed 2 showed two leaders that both acknowledged writes, so that is the default seed.

A tester's history checker then ran three times for 270 s, with five, three and five deployed coordinators and 39 faults in all. It found no violation, and no incarnation began.
The machine was overloaded, so each run completed only 22 to 28 jobs, and some clients made no progress for one to three minutes.
