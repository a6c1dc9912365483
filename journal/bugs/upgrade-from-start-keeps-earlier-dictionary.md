# upgrade-from-start-keeps-earlier-dictionary

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** After an upgrade from the unreleased fc11e430, the new matching rules missed every value that it had ingested.
- **Cause:** The rules changed, and the dictionary's marker `complete-3` did not.
- **Fix:** The marker and the upgrade's settings have version 4, so `cordon upgrade` rebuilds such a dictionary. That build's catalog [opens only from a backup](upgrade-replays-rollback-under-new-rules.md), which breaks the set-up of the tester's script.
- **Test:** `DictionaryPathsTest`; not run without the fix, and the upgrade was not tried on a cluster.
- **Cost:** None for the released versions, which are rebuilt anyway.
