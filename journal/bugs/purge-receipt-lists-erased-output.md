# purge-receipt-lists-erased-output

- **Found by:** a tester, a model.
- **Showed as:** A receipt said "Not purged" of outputs that the same or an earlier purge had erased.
- **Cause:** `ReportRedactor` listed the output path of every dependent job.
- **Fix:** It lists a path once, and only if it has a version or is a recovery directory. A copy among the stored jars counts as a version; a tester found that gap by reading, and it has no test.
- **Test:** `PurgeAndReplaceTest.purgeListsNoOutputThatIsErased`. It was seen to fail without the fix.
- **Cost:** None.
