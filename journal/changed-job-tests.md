# Job tests that the fixes changed

Three fault tests were changed together with fixes, two of them in their workloads. This records what was restored, and
why the rest differs from bfbe6e28. Authors and readers were models.

| Test | Difference from bfbe6e28 | Reason |
|---|---|---|
| `ReuseTest` | The jobs `cohort` and `promoted` have their original code and data again, and must now map no row outside. The variants that had replaced them run beside them, as `deferred` and `public-lookup`, and carry the original assertions about rows outside. | The cutoff of `cohort` is the operand of a filter on a sensitive column. The table of `promoted` has a withheld field. |
| `JobWiringTest` | Four mappers whose table has a withheld field map no row outside. Their outputs are still compared with the reference. | Fillers for withheld fields gave wrong answers, and were deleted. |
| `SharedWorkerTest`, locale data | A worker with other locale data maps no job. The log may name two differences in one line, and must again say "differ in". | [week-fields-bypass-environment-check](bugs/week-fields-bypass-environment-check.md) |
| `SharedWorkerTest`, `Crashing` | The task starts its thread again. It also starts a subprocess first, and uses a local marker to kill itself only once. The test asserts that the marker exists. | A retry no longer sees the earlier attempt's file, so the original task would kill itself in every attempt. Without the first subprocess, the restart for isolation would use up the marker before the kill. |
| `ReuseTest`, last night | One more night under `--placement trusted` must map again what the untrusted pool had computed. The original night follows it, with its assertion. | That placement must withstand a lying pool, so it cannot reuse that pool's results. |

A second reader accepted these, with two reservations. `SharedWorkerTest` had lost its positive control, which
`untrustedWorkerWithOnlyOtherMathResultsMapsTheOtherJobs` now gives. The extra night of `ReuseTest` was not accepted, because this
file lacked its reason, and reuse is promised for every placement. The reader has not seen either answer.
