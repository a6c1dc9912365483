# task-has-no-jar

- **Found by:** a lead of a tester or reviewer, which a developer reproduced; all are models.
- **Showed as:** `context.getJar()` was null on the cluster, so a reducer that opens its jar failed.
- **Cause:** The client drops the setting, which names its own disk.
- **Fix:** A worker sets it to its copy. A mapper that reads the setting stays inside, as for any platform setting.
- **Test:** The case `jar` of `TaskEnvironmentTest.outputsEqualThoseOfTheReference` failed without the fix.
- **Cost:** None.
