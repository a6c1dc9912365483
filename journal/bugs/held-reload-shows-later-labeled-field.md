# held-reload-shows-later-labeled-field

- **Found by:** a tester (a model).
- **Showed as:** After `ingest --hold --replace` and a later label, `release` sends rows that the pool has, less the one matching field.
- **Cause:** The new version counts as never sent, although its unchanged rows were.
- **Fix:** A held version is unsent only if the one that it replaces was, so its release withdraws columns like that of any other file. A reload whose label comes first,
  or in the same command, [compares the two versions](../kept-fields.md#comparing-a-reload), and warns.
- **Test:** `WithheldFieldTest.aReloadDoesNotSingleOutAFieldThatHasLeft` and `aReloadWithholdsOnlyTheMatchingFieldOfANewRow`. The first failed without the fix.
  `LabelModelTest` counted on a reload to return the column, and now also ingests a new file in each step.
- **Cost:** A label that follows a held reload withdraws the column of a whole block, even if only a new row shows it. A reload reads the earlier version of each block that it changes.
