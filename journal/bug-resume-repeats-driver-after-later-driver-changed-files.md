# resume-repeats-driver-after-later-driver-changed-files

Open. Found by a tester, which is a model. No fix has been tried. Its script is in `cordon-tests/src/test/open-bugs`. The tester's report:

- **Kind**: wrong answer, loss. **Promise**: C10, P2, P3.
- **Trigger**: plain use. A night fails in an unrelated job and is resumed; nobody has changed any input. A later, succeeded entry of the same manifest (`after`) had (1) archived the first one's input, (2) added another source to the same running totals, or (3) deleted an intermediate directory.
- **Expected**: only the failed job runs; the committed outputs stay.
- **Got**: exit status 0. (1) The committed report is replaced by an empty one. (2) Both sources are added twice (3 becomes 5). (3) The intermediate is recomputed, so its new version recalls the accumulating driver, which counts the day twice.
- **Cause**: `CompletionMarker.validateOrDelete` and the stage key compare the state at the *driver's* end with the present one, so a change by a later driver of the same run counts as the user's correction. `DriverInputs.applyOwnChanges` and `hasChangedInput` cover only the driver's own changes: the fix of resume-repeats-driver-that-moved-its-files holds only if the move is in the same `main`. commands.md says "called again once anything differs ... a cluster path", so the letter of that page is kept, but the resumed run does not equal an uninterrupted one.
- **Same mistake elsewhere** (by reading): two drivers that rewrite one run log or watermark file.
- **Repeats**: 2 of 2 runs; the control exits with 0.
