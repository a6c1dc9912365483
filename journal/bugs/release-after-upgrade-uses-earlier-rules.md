# release-after-upgrade-uses-earlier-rules

- **Found by:** a tester (a model), as a regression of an unreleased fix.
- **Showed as:** A file that the previous release had held left under that release's rules.
- **Cause:** The upgrade skips held files, and a release now sanitized only a file with a mark that the previous release never wrote.
- **Fix:** A release also sanitizes every file from before the upgrade, and keeps its withdrawn columns.
- **Test:** `WithheldFieldTest.aReleaseSanitizesAFileThatWasHeldAtTheUpgrade`.
- **Cost:** After a restore, such files are sanitized again as before.
