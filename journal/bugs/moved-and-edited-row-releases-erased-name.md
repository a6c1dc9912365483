# moved-and-edited-row-releases-erased-name

- **Found by:** a developer (a model), by reading.
- **Showed as:** After a purge, a reload sends the erased name from a record without a subject that is both edited and moved to another file.
- **Cause:** `MovedFields` knows a field by its record or its subject. The text alone would need a pass over all files for the texts that have left.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/moved-and-edited-row-releases-erased-name`, which is expected to fail.
