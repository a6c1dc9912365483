# tag-within-number-hides-pattern

- **Found by:** a tester (a model), as a lead without a script.
- **Showed as:** A policy's pattern missed `123-<b>45</b>-6787`.
- **Cause:** A tag was only replaced by a space.
- **Fix:** A searched text is also read with its tags removed.
- **Test:** `FormattedValueTest.patternMatchesAcrossTags`, seen to fail without the fix.
- **Cost:** A field with tags is searched once more.
