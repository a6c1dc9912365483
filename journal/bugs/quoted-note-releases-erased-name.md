# quoted-note-releases-erased-name

- **Found by:** a tester, a model.
- **Showed as:** After a purge, a reload that moved a row or changed its ward sent the erased name in its note, if that note was one of few with quotes.
- **Cause:** Such a record is left out of the block, and only the hash of its bytes was kept.
- **Fix:** Each scanned field of a record that was left out is kept like a withheld one, if the record's fields can be assigned to columns.
- **Test:** `WithheldFieldTest.anErasedNameStaysWithheldWhereverTheReloadPutsIt`, seen to fail without the fix.
- **Cost:** Those fields stay withheld also if another field was the cause.
