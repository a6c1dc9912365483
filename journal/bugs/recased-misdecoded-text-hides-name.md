# recased-misdecoded-text-hides-name

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it in a unit test.
- **Showed as:** A note with `muã±oz`, which is misdecoded UTF-8 in lower case, left although `Muñoz` was labeled. So did
  three-byte letters in upper case.
- **Cause:** A change of case moves the first byte of a sequence into the range of another length.
- **Fix:** `Escapes.decodeRecased` restores the case from the number of following bytes. Where both cases of the second byte
  are bytes, the field is undecodable.
- **Test:** `SpellingTest.findsAValueInMisdecodedTextWhoseCaseWasChanged`; all ten cases failed before the fix.
- **Cost:** Text with a pair such as `äš` is withheld.
- **Not covered:** A three-byte letter with a byte that reads as `Š`, `Œ` or `Ž`.
