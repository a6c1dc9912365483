# unrepeated-revocation-leaks-word

- **Found by:** a tester, a model.
- **Showed as:** A restore lost a `policy allow --revoke`, and the word left at `link open`.
- **Cause:** `link open` did not read revocations.
- **Fix:** It repeats them before it opens the link, and says so.
- **Test:** `RestoreTest.linkOpenProtectsTheDataOfUnrepeatedChanges`, and `LostChangesTest.listsTheUnrepeatedRevocations`. Only the second was run with the fix disabled, and it failed.
- **Cost:** A word that the lost history had revoked and allowed again is revoked.
