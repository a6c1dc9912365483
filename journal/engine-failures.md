# Failures of the engine within job code

The developer was a model.

## The problem

Job code calls the engine, and often catches whatever comes back. If the engine fails there and the attempt goes on, [rows are lost](bugs/block-output-over-2-gib-drops-rows.md).
But some exceptions belong to the job, and Hadoop lets it catch them: a null key, a wrong class, or a failure of its own `write` or partitioner.

## Options

| Option | Verdict |
|---|---|
| Inspect each exception in the job's handlers | It misses handlers in Hadoop's classes and a `finally` that returns, and the JVM omits the stack trace of a frequent exception. |
| Restart by split after any exception from `write` | Exact, but a mapper that counts its own malformed Writables would never leave. |
| **Catch at each entry point, and pass on only what the job's object caused** | Chosen. `JobExecution.abortCurrent` records the failure as the outcome and throws an `Error`, so catching even that changes nothing. |

## The calls

| Call | Before | Now |
|---|---|---|
| `write` of a block, in either pool, and in a comparison | Passed on | The job restarts by split. |
| `write` of a split | Only a failure to flush aborted. | So does one of the batch, the sorter and the recording for the cache. |
| A reducer's values and next key, and a replay's traces | [Passed on](bugs/reducer-catches-failure-of-its-input.md) | Aborts, except in the job's `readFields` and grouping comparator. |
| Marked values | Passed on | Aborts. |
| The cluster's files, and so output formats | `FaultBarrier` aborted for four classes. | It also does for any other failure that is not the job's, such as a corrupt block. |
| Columns, stand-ins and traps | They set a flag in the row's scope. | Unchanged |
| Counters | They throw only at Hadoop's limits. | Unchanged |

A defect in a model of a library method that throws what the real method might, such as `NumberFormatException`, cannot be told from malformed input. Only the comparisons find that.
