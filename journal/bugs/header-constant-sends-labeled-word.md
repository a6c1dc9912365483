# A header constant sent a labeled word

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** `ward,day,smith,name,mrn` left while Smith was a word of a labeled name.
- **Cause:** A header of listed names was exempt for its short words. A labeled value that a `public` column shows had a like exemption.
- **Fix:** Both exemptions are deleted, with `ListedColumns`, `ReleasedValues` and `TextUses`.
- **Test:** `LabeledConstantsTest.headerWithAShortLabeledWordStaysInside` and `labeledWordStaysInsideAlthoughAPublicColumnShowsIt`.
- **Cost:** See [the measurements](../unproven-exemptions.md).
