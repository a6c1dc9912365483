# Misdecoded utf8 hides names

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** Six of seven notes whose UTF-8 had been read as windows-1252 left with their own record's name.
- **Cause.** `Escapes` undid only two-byte sequences from C2 to C5, and lost five bytes of the code page.
- **Fix.** Every UTF-8 sequence is undone, from windows-1252 or ISO 8859-1 and repeatedly. A letter that has lost a byte
  makes its field undecodable, which is withheld.
- **Test.** `SpellingTest.findsAValueInMisdecodedText` and `withholdsTextThatItCannotDecode`.
- **Cost.** The dictionary changes, so the upgrade runs again; `labeled-shares.md` has the withheld shares.
