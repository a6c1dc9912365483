# audit-succeeds-when-output-is-lost

- **Found by:** a tester, a model.
- **Showed as:** `audit`, `inspect` and `policy init` exited with 0 when the disk of their standard output was full.
- **Cause:** `PrintStream` discards errors, and no command asked it.
- **Fix:** Every command checks once at its end. A pipe is exempt, since `head` and `grep -q` close it early and scripts with `pipefail` rely on that. So is `jar`, whose status is the driver's.
- **Test:** `AccessControlTest.commandFailsIfItsOutputIsLostButNotIfItsReaderHasEnded`. It was seen to fail without the fix.
- **Cost:** None.
