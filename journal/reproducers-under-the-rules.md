# The testers' scripts under the new rules

Several rules replaced case-by-case fixes, so each earlier script had to give the exact result, or its rule's one refusal. The testers were models. All 279 scripts of
the known and earlier bugs ran on 871aa3b1, or on 276456fc where a tool was missing at first. Those about leaks, code analysis and the newest bugs ran again on 276456fc,
after the independent testers' fixes. 269 pass unchanged. The other ten:

| Script | Result | Checked by |
|---|---|---|
| `resume-empties-database-table`, `resume-skips-changed-multi-stage-driver`, `jar-replaced-during-batch-is-never-rerun`, `paused-client-overwrites-resumed-run` | The resume refuses, and names the driver. In the last two, only the script's own signal file is the effect. | A copy with `--rerun` gives the exact result. |
| `resume-leaves-superseded-job-running` | The same refusal, after which the resume waits for the job that holds the write permit | A copy that lets that job end, and then gives `--rerun`, is exact. |
| `replica-shortage-reaches-job-code`, `side-file-retry` | The task's signal file takes the write permit, so the fault fails the job with the rule's message. The second script's set-up also assumes that the task stays in the worker's process. | Copies printed the message. `TaskRunnerTest` and `RepeatedTaskTest` test the original faults without a signal file. |
| `restore-leaves-dictionary-unreadable` | The ingest after a restore is refused until `release` or `--policy`; nothing leaves | A copy with `release` and `link open` passes. |
| `restore-exposes-earlier-job-logs`, `revoked-results-reused-after-failover` | The set-up fails. The second fails the same way on the third release, and the first was already replaced there. | `RestoreTest` for the first |

On 57504d1b, 46 of the 48 earlier scripts about leaks pass. `upgrade-blocked-by-compressed-file` was not run, since it needs the first release's archive.
The set-up of `setting-name-leaks-labeled-value` fails, because its public control setting now stays inside with its family. A copy whose control is the mapper's class name passes.
