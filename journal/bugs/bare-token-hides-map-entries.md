# bare-token-hides-map-entries

- **Found by:** a tester (a model) of the labeling fixes.
- **Showed as:** The name in `kin=Drevany city=New York` or `INFO kin=Drevany role=wife` left in other subjects' notes.
- **Cause:** A space or ampersand separated entries only if every token was one.
- **Fix:** Two entries suffice.
- **Test:** `ObjectKeyTest.withholdsMapEntryWithoutObjectSyntax`, seen to fail without the fix.
- **Cost:** More entries for such values.
- **Not covered:** `kin = Drevany role = wife`, `:kin=>"Drevany"`, `#` as a delimiter, and Hive's control characters as operators. Those names are only own values.
