# erased-patient-name-leaves-on-relabel

- **Found by:** a tester (a model).
- **Showed as:** After the purge of a patient, a `relabel` sent that patient's name from another patient's note.
- **Cause:** The purge took the name from the dictionary, which was all that the relabel consulted.
- **Fix:** See [what stays withheld](../kept-fields.md).
- **Test:** `WithheldFieldTest.anErasedNameStaysWithheld` and `anAllowedWordLeavesAfterAPurge`. Two cases of `IngestTest` probed the dictionary by a relabel after a purge, and now do so by a new file.
  What is new there failed without the fix.
- **Cost:** The first replacement of a file after a purge reads its present version once more.
