# trap-hides-filter-operand

- **Found by:** a developer (a model), in the planner, while testing another fix.
- **Showed as:** A setting left although a rare branch compared it with a sensitive column, if an unproven call preceded the
  comparison.
- **Cause:** `FilterSearch` saw the mapper only after traps had replaced that call and all that follows it.
- **Fix:** It also searches the unmodified mapper, in which the lines that `TrapCoverage` finds removed count as never
  probed. A replayed mapper's comparisons come from the unmodified mapper too. An analysis that gives up may not reach all of
  that code.
- **Test:** `RareFiltersTest.operandStaysInsideIfATrapHidesItsFilter` and
  `operandStaysInsideIfATrapHidesTheFilterOfAReplayedMapper`, which failed without the fix.
- **Cost:** One more flow analysis for a mapper with traps. Without line numbers, the whole method of a trap counts as never
  probed.
