# class-path-archive-is-ignored

- **Found by:** an independent tester, a model (clients and connectors).
- **Showed as:** `addArchiveToClassPath` added nothing.
- **Cause:** Only class path files were uploaded.
- **Fix:** Jar and zip archives are too, and any other is refused. Client settings are dropped by name, and no longer by prefix.
- **Test:** `SubmissionTest.archiveIsOnTheClassPathAndInTheAccessLog`
- **Cost:** None.
