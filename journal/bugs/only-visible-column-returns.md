# only-visible-column-returns

- **Found by:** a developer (a model), by reading.
- **Showed as:** In a table whose only visible column was withdrawn, a reload sent that column again less the labeled field, and a `relabel` after a purge sent the erased name.
- **Cause:** A block without a visible column has no remainder, and only a remainder names the withdrawn columns.
- **Fix:** Such a block keeps all its columns, unless its file's first withdrawal precedes the dictionary's upgrade.
- **Test:** `WithheldFieldTest.aBlocksOnlyVisibleColumnStaysWithdrawn`, which failed without the fix. The test of an upgrade's withdrawal had made one without an upgrade; it now marks one.
- **Cost:** None.
