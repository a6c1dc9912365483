# Forecasting a night on another pool

## The problem

An operator who rents machines by the night had CPU-seconds and link bytes, but no answer to how many machines the deadline needs, or which job to change first.

## Options

| Option | Verdict |
|---|---|
| Evaluate the scheduler's finish estimator for other thread counts | It knows only the remaining work of running jobs, and its state ends with the leader. The question is asked the next morning. |
| Replay the night in the scheduler's simulation | It needs each task's cost, which no report keeps |
| **A fluid model over the job reports** | Chosen. It needs only the pools' thread counts and the link's rate, which each report now records. |

Rows that a job mapped inside although they could leave count as movable, at that job's CPU time for a row outside. The rest of the trusted time is fixed.
The busy time is the larger of the fixed time on the trusted threads, and all time on both pools' threads, of which the link may use only some. The run's own makespan
scales it, so compilation, collection and start-up are assumed to grow in proportion. A job that mapped no row outside counts as fixed, so the forecast is too pessimistic for a much larger pool.

The saving of a reason is its jobs' trusted map time, times the share of map time that left in the run's offloaded jobs. It ignores the link.

A resumed run has no forecast, since its makespan includes the pause.
