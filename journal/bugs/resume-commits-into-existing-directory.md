# resume-commits-into-existing-directory

- **Found by:** an independent tester, a model (reuse).
- **Showed as:** A resume committed into a directory of another job's files.
- **Cause:** It hid the directory from Hadoop's check, and the catalog refused only a foreign `_SUCCESS`.
- **Fix:** The submission says that the directory existed, and the catalog then refuses files without any of the stage's own. A replacement also removes the directories that it empties.
- **Test:** `ResumeSideEffectsTest.resumeRefusesADirectoryThatHoldsOtherFiles`, `ResumeTest.resumeAfterAnyChangeEqualsANewRunAndRepeatsNothingOtherwise`
- **Cost:** None.
