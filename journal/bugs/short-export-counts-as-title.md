# short-export-counts-as-title

- **Found by:** a tester (a model) of the fix for [adjacent lines](adjacent-line-hides-second-header.md), which caused it.
- **Showed as:** A renamed, swapped export of up to 7 records with an empty numeric column, followed by the file's own header, was
  accepted, and its MRNs left.
- **Cause:** `RepeatedHeaders.precedesSameHeader` took lines with fewer numbers than the earlier records for a title.
- **Fix:** Any well-formed line with a number, a code or several values ends a title. The sample of later records ends at the repeated header.
- **Test:** `HeaderEvidenceTest.refusesShortRenamedExportBeforeRepeatedHeader`, seen to fail without the fix.
- **Cost:** A repeated title of two lines of the table's width, of which the first has a new word in every column, can need `single_header`.
