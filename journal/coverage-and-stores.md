# Exactly once: the untrusted pool only accelerates a trusted map task

## Problem

A block is mapped in two places: most rows outside, deferred rows inside. Outside attempts fail, repeat and arrive
late, and each row must still count once. A night has about 50,000 (job, block) pairs on one machine and 2 billion at
100 TB, so the accounting cannot be an object for each pair.

## Options

1. **Two ledgers.** Partials and deferred rows are accepted separately, and partials are merged across the untrusted
   pool before the link. This is the only design in which a key crosses once. It needs a way to run just the untrusted
   half inside after the pool is lost, and a broken assumption in one block spoils a merged partial that covers many.
   Added later for large partials; see [the merge](pool-merge.md).
2. **One ledger (chosen).** An untrusted result goes to a trusted worker that holds the original. That worker verifies
   the assumptions, maps the deferred rows and adds both halves to its store in one step. To the coordinator this is
   an ordinary map task that happened to be cheap. Losing, duplicating or delaying anything outside changes only time.

Option 2 costs one partial for each (job, block) on the link, so groupings with very many public keys do not shrink
beyond a block. Placement keeps those inside when the link is short.

## Stores

A trusted worker accumulates one store for each job, so a reduce task fetches from 70 stores and not from millions of
map outputs. The price is that a store is lost whole: one trusted worker's death repeats 1/70 of the work. For the same
reason trusted map tasks are not speculated; a silent worker is dropped after 5 s.

Workers keep their stores when a session breaks and report them to the next leader, which adopts those whose slices
are all still pending. In simulation a failover in the middle of a 79 s night cost 6 s. The reducer checks the stores'
own coverage again, so a scheduler bug stops a job but cannot change its answer.

## Simulation

`SchedulerFaultTest` drives the real scheduler with workers that deliberately lack the reducer's coverage check.
10,000 seeds pass. One seed (7588) failed at first because the simulated stream reordered two commands during a pause,
which gRPC does not do; the fake now keeps their order, and the seeds, faults and invariants are unchanged.

Defects planted by hand, each caught within the default 300 seeds:

| Defect | Invariant that failed |
|---|---|
| Adopt a store that overlaps other work | Each slice is counted once |
| Keep finished partitions after a nondeterministic mapper's store is lost | All partitions come from the same attempts |
| Offload a job without checked code | Only checked jobs reach the untrusted pool |
| Keep results from a worker that failed a comparison | No wrong result is counted |
