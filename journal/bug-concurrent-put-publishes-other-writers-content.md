# concurrent-put-publishes-other-writers-content

- **Found by:** an independent tester, a model (clients).
- **Showed as:** Of two `fs -put` commands for one path, the failed one's content won.
- **Cause:** Both used `TARGET._COPYING_`.
- **Fix:** Each command maps that name to one of its own, for `-put`, `-cp` and `-moveFromLocal` alike.
- **Test:** `ResumeInterruptionTest.concurrentPutsPublishTheContentOfTheOneThatSucceeds`
- **Cost:** None.
