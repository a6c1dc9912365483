# relabel-ignores-multi-byte-encoding

- **Found by:** a tester (a model).
- **Showed as:** `relabel --policy` with `encoding: gbk` succeeded but still decoded as before, so a labeled name was not found in later notes.
- **Cause:** A relabel reads the stored table, and kept its encoding silently when the new one needed another conversion.
- **Fix:** It refuses such a change, and names `ingest --replace`.
- **Test:** `WithheldFieldTest.aRelabelRefusesAnEncodingThatNeedsAnotherConversion`.
  What is new there failed without the fix.
- **Cost:** None.
