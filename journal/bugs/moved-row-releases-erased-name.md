# moved-row-releases-erased-name

- **Found by:** a tester (a model), by reading.
- **Showed as:** A reload whose rows had moved to another part file, or whose parts had new names, sent an erased name or a withdrawn column.
- **Cause:** Each file kept only the fields of the version at its own path.
- **Fix:** The files of one command [share those fields](../kept-fields.md#rows-that-move-to-another-file).
- **Test:** `WithheldFieldTest.aFieldStaysWithheldInAnotherFileOfTheReload`, whose six cases failed with the search turned off, and `MovedFieldsTest`.
- **Cost:** A reload that prunes files, or changes several of one dataset, labels their changed blocks once more, and after a purge all of them.
