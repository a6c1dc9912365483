# resume-skips-delete-first-driver

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** A resume kept stale output after a variable in the input path, or a resource given as a URL, had changed.
- **Cause:** A regression: a driver that only deletes its output first got a completion marker, which records neither.
- **Fix:** That marker is undone. A driver of one job without side effects is skipped only if it renames a path, or changes one after its submission. Skipped drivers [now see both changes](../leads-resume.md#other-leads).
- **Test:** `ResumeTest.driverThatDeletesItsOutputFirstOrRewritesItsLogIsCalledAgain`. Only the tester's script was seen to fail without the fix.
- **Cost:** Such a driver's job runs again in each resume.
