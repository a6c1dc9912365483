# Repeated upgrade omits withdrawn files

- **Found by** a tester, which is a model; its part was operator's tools.
- **Symptom.** An upgrade that was killed in its last pass and run again did not list the withdrawn files.
- **Cause.** The second run returned as soon as it found the dictionary complete.
- **Fix.** `upgrade` always ends with the search, the list and the wait. A killed `relabel` still does not list its
  outdated blocks again; `audit --path` has them. A repeated `policy allow --revoke` still fails; `upgrade` or any
  ingest lists what it withdrew.
- **Test.** `ReleasedClusterTest.theUpgradeOfTheSecondReleaseWithdrawsWhatIsNowWithheld`; not run on the earlier code.
- **Cost.** None.
