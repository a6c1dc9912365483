# prune-during-listing-fails-driver

- **Found by:** an independent tester, a model (stress).
- **Showed as:** A driver failed when a partition vanished between its glob and its listing.
- **Cause:** Only a version conflict made the client compute the splits again.
- **Fix:** A directory that an earlier listing showed and that is gone lists as empty, so the check of its parent reports the conflict.
- **Test:** `ResumeInterruptionTest.splitsAreComputedAgainWhenAListedDirectoryIsGone`
- **Cost:** None.
