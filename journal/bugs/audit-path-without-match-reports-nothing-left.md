# audit-path-without-match-reports-nothing-left

- **Found by:** a tester, a model.
- **Showed as:** A glob or a misspelled path got the empty answer of a table that never left.
- **Cause:** Nothing tested whether the path was ever known.
- **Fix:** An empty answer says so if neither the catalog nor the access log knows the path or the user. The status stays 0, since a pruned log may have known it. An empty interval is refused.
- **Test:** `AccessControlTest.emptyAuditNamesItsCause`. It was seen to fail without the fix.
- **Cost:** None.
