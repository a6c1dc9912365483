# reused-input-text-keeps-mapper-inside

- **Found by:** a tester (a model). It is a regression of f4357357, and was never released.
- **Showed as:** A mapper that filtered on a public column stayed inside if it then reused its input `Text` in a loop or a
  helper. The output was right.
- **Cause:** Every operation of `map` counted as following such a write, even the `split` before the loop or the call.
- **Fix:** `ExecutionOrder` follows the jumps after the write, and the call sites of a helper back to `map`.
- **Test:** Cases 2 and 3 of `FilterPrecisionTest.filterOnAPublicColumnLeavesIfTheInputTextIsReusedAfterwards`, which failed
  without the fix. `operandStaysInsideIfItsFilterMayFollowAWriteToTheInputText` passes with and without it.
- **Remaining cost:** From the code: such a mapper still stays inside if a lambda writes to the `Text`, or if a helper writes to it
  while another helper reads it or the job overrides `run`. An emitted exception message may still be any column.
