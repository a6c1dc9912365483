# moved-and-edited-row-releases-erased-name

- **Found by:** a developer (a model), by reading.
- **Showed as:** After a purge, a reload sends the erased name from a record without a subject that is both edited and moved to another file.
- **Cause:** `MovedFields` knows a field by its record or its subject. The text alone would need a pass over all files for the texts that have left.
- **Fix:** Without a subject, only the dictionary can have withheld the field, and so from every record with its text. After a purge, that text alone is the key.
- **Test:** `WithheldFieldTest.anErasedNameStaysWithheldInARecordWithoutASubjectThatIsEditedAndMoved`, seen to fail without the fix.
- **Cost:** An equal text in another file of the command is withheld too.
