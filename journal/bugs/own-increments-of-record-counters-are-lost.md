# own-increments-of-record-counters-are-lost

- **Found by:** a developer, a model, who followed a lead.
- **Showed as:** A reducer that adds 7 to `REDUCE_INPUT_RECORDS` got 30,001, where the reference has 30,008. A replayed
  mapper that adds to `MAP_OUTPUT_RECORDS` differed on its sampled block, and so mapped nothing outside; increments in other
  blocks alone would have been lost.
- **Cause:** `ReducerRunner` and `SplitMapping` assigned these counters instead of adding to them.
- **Fix:** The reducer's count is added to the job's own. A block's trace records are subtracted where the trace is stored.
- **Test:** `UnprovenCodeTest`, job `counters`, and `StatefulMapperTest`, case OutputCounter. Both failed without the fix,
  the second in its placement.
- **Cost:** None.
