# job-priority-deadlocks-leader

- **Found by:** a tester, which is a model; its part was faults under load.
- **Symptom:** `job priority` deadlocked the leader's Raft server.
- **Cause:** Dependent stages ran on Ratis's reply thread and started another request there.
- **Fix:** `RaftMember.submitToServer` completes every request on a virtual thread.
- **Tests:** `LastingFaultTest.sideFileOfALongTaskDoesNotTimeOutAnotherJob` runs concurrent priority changes and writes. It is a race, and was not run without the fix.
- **Cost:** One thread hand-over for each request.
