# second-restore-holds-intact-files

- **Found by:** a tester, a model.
- **Showed as:** **Open.** After two restores with no `link open` in the history between them, `link open` holds files whose changes were repeated.
- **Cause:** `LostChanges` counts only the current incarnation's records as repetitions.
- **Fix:** None was built, for lack of time. `PoolMode` needs the time of the last kept record of each incarnation.
- **Test:** `OpenBugTest` runs its script, and expects it to fail.
- **Cost:** None.
