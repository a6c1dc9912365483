# printed-objects-and-joined-records-label-nothing

- **Found by:** a tester (a model), once each.
- **Showed as:** The names of a line such as `{u'patient': u'Ng'}` in JSON Lines left in other notes. So did a name of two CSV
  rows with no line break between them.
- **Cause:** `Fragments.restoreObject` knew only lines that start with `{'`. Two joined rows share one field, which holds the last
  value of one and the first of the other, and was labeled only as a whole.
- **Fix:** Any object whose first name is not spelled as in JSON is rewritten: prefixes, bare names, `=>` and `42L`.
  `JoinedRecords` reads a line with the field count of several records as such records, and cuts each shared field wherever
  the columns' shapes and lengths allow, at most 16 ways.
- **Test:** `ExcludedValueTest.valuesOfAWrappedRecordAreLabeled` and `valuesOfJoinedRecordsAreLabeled`, seen to fail without the fix.
- **Cost:** The wrong cuts of a shared field enter the dictionary too.
- **Not covered:** Joined rows of which the second starts with a quoted field that holds a delimiter.
