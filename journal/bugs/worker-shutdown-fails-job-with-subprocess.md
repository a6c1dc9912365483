# worker-shutdown-fails-job-with-subprocess

- **Found by:** a tester, which is a model; its part was core.
- **Symptom:** SIGTERM to a worker and its descendants failed a job whose subprocess died first.
- **Cause:** Tasks went on during the shutdown hooks, and reported the error as the job's.
- **Fix:** Workers and job processes halt on SIGTERM, a job's error is reported half a second late, and the systemd unit has `KillMode=mixed`.
- **Tests:** `LastingFaultTest.terminatedProcessOfAJobFailsNoJob` (not run without the fix; the script fails on the released build).
- **Cost:** A failing job ends 0.5 s later.
