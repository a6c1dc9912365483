# concurrent-put-publishes-other-writers-content

- **Found by:** an independent tester, a model (clients).
- **Showed as:** Of two `fs -put` commands for one path, the failed one's content won.
- **Cause:** Both used `TARGET._COPYING_`.
- **Fix:** No command publishes that name ([since](put-temporary-file-duplicates-rows.md)), for `-put`, `-cp` and `-moveFromLocal` alike.
- **Test:** `ResumeInterruptionTest.concurrentPutsPublishTheContentOfTheOneThatSucceeds`
- **Cost:** None.
