# A purge forgot collected versions

**Found by** a tester (a model), whose part was operation. Eleven minutes after a deletion or replacement, the readers'
counters and logs stayed.

**Cause.** Only ingested versions left a record of their paths.

**Fix.** A renamed version leaves one too, and a purge that redacts a report is not taken for a mistyped path.

**Test.** `PurgeAndReplaceTest.purgeFindsTheReadersOfCollectedVersions`. It was not run without the fix.

**Cost.** The catalog keeps the paths of up to 100,000 collected versions.
