# escaped-json-line-labels-nothing

- **Found by:** a tester (a model) of ingest and labeling, as a lead.
- **Showed as:** A line such as `{\"name\":\"Quillfeather, Tobiah\"}` was left out as malformed, but its values did not enter the
  dictionary, so notes with them were not withheld.
- **Cause:** `Fragments` removed the escapes only of a line within quotes, and only once.
- **Fix:** Escapes are removed for as long as the first name has them, with or without outer quotes. So are CSV's doubled quotes.
- **Test:** `ExcludedValueTest.valuesOfAWrappedRecordAreLabeled`, seen to fail without the fix.
- **Cost:** One more pattern match for each malformed line.
