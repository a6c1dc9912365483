# word-before-colon-enters-dictionary

- **Found by:** a tester (a model) of the labeling fixes.
- **Showed as:** A sensitive `Patient:anxious`, or prose with `plan = ...`, withheld that word in all notes.
- **Cause:** `MapEntries` read both as maps.
- **Fix:** A single long entry beside other text is prose.
- **Test:** `ObjectKeyTest.findsNoMapEntryInTimesAddressesOrProse`, seen to fail without the fix.
- **Cost:** None.
- **Not covered:** `Patient:anxious` has the form of `Drevany:wife`, so its key stays labeled. `policy allow` covers it.
