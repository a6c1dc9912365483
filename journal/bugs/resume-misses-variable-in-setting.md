# resume-misses-variable-in-setting

- **Found by:** an independent tester, a model (the resume fixes).
- **Showed as:** A resume skipped a driver whose `${env.NAME}` had changed.
- **Cause:** Caused by the fix of resume-loses-output-outside-output-directory: more drivers got a marker, and Hadoop's own reads of variables were not seen.
- **Fix:** A driver of one job without side effects is called again, as before. For the others, the variables in a setting that the driver reads are recorded, and so are more forms of dates and named files.
- **Test:** `ResumeTest.driverIsCalledAgainWhenAVariableInASettingHasChanged`; the reproducer was seen to fail without the fix.
- **Cost:** A driver that deletes its output directory first runs its job again in each resume, as it did before.
