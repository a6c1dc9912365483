# name-word-without-letters-fails-ingest

- **Found by:** a developer (a model), when it compared two builds of the labeler on seeded random tables.
- **Showed as:** An `ArrayIndexOutOfBoundsException` from the labeler, for a record with a labeled name such as `Zelda ?? Quill`.
- **Cause:** A word of a name may consist of lost letters or apostrophes. It then has no token, and `OwnValues` read its first byte.
- **Fix:** Such a word is no own value. The name and its other words still are.
- **Test:** `SearchPrefilterTest.nameWithAWordOfNoLettersMatchesOnlyItsOtherWords`.
- **Cost:** None.
