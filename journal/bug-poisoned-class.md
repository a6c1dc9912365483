# poisoned-class

**Open.**

- **Found by:** a run of the earlier reproducers. This one is recorded as passing on bfbe6e28, so it is presumably a
  regression; bfbe6e28 was not run again.
- **Showed as:** Three jobs that fill the heap run beside three ordinary ones, on two trusted workers with 512 MB. In 2 of 3
  runs, of up to four rounds each, one worker then stayed `RECOVERING` ("the coordinator leader does not hear it"), and the
  next job waited until its client was stopped. No wrong output was reported.
- **Cause:** Not established. The worker's log ends with an `OutOfMemoryError` that gRPC caught and logged in
  `ClientCallImpl$CancellationHandler`, and then the end of its session with the leader. The process neither exits nor
  reconnects.
- **Fix:** None yet. A worker that cannot reconnect after a heap shortage should exit, so that it is restarted.
- **Test:** None. The reproducer is a race, and would make the suite flaky.
