# resume-repeats-driver-after-later-driver-changed-files

- **Found by:** an independent tester, a model.
- **Showed as:** A resume for an unrelated failure emptied a report or counted a day twice, after a later driver had archived the input, added to the same totals, or deleted an intermediate directory.
- **Cause:** The state at a driver's end was compared with the present one, so a change by the run's own later drivers counted as a user's correction.
- **Fix:** Each call of a driver records its net changes of the cluster (`CallRecorder`). A resume undoes those of later drivers, path by path, before it compares (`ResumePlanner`). A driver whose input the run has consumed is skipped if nothing else differs, and fails otherwise, as after a change of the jar.
- **Test:** `ResumeSideEffectsTest.changesOfLaterDriversRecallNoDriver` failed without the fix.
- **Cost:** Each driver of a batch writes one record, and one more before each change of an existing path. A correction is refused once a later driver has removed any input file, even an old partition. Moves by tasks and subprocesses are not recorded.
