# link-open-omits-already-held-file

- **Found by:** a tester, a model.
- **Showed as:** `link open` did not name the lost relabeling of a held file, so a routine `release` sent its sensitive column.
- **Cause:** It printed a path only if it had newly held a file there.
- **Fix:** It names every unrepeated change.
- **Test:** `RestoreTest.linkOpenProtectsTheDataOfUnrepeatedChanges`, which failed with the fix disabled.
- **Cost:** Longer output.
