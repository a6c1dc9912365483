# resume-adds-day-twice-to-running-totals

- **Found by:** an independent tester, a model.
- **Showed as:** A resumed driver added a day twice to its totals. One that claimed its inbox by a rename deleted the only copy of its input.
- **Cause:** A file that was read after a move was no consumed input. A deleted input counted as intermediate if the same call then put an output in its directory.
- **Fix:** Moved files are identified by their versions, and only an earlier call's output is intermediate. The guard refuses a second rotation, the deletion of a moved file before it is read, and a job that reads its own earlier result, as on a first night.
- **Test:** `ResumeTest.driverThatChangesFilesFinishesOrIsRefusedWithoutAChange` failed without the fix.
- **Cost:** One more record before each rename of a job's output. A driver that deletes something and then claims its input is refused once it has a result, even if it would skip the claim.
