# lower-case-count-column-makes-title-the-header

- **Found by:** an independent tester, a model (review of the fixes). It was a regression.
- **Showed as:** `Facility,North,Period,March` above `Patient,Physician,Ward,count` became the header, and names left as
  `facility`.
- **Cause:** A fix of `one-data-row-refuses-valid-file.md` took a line for a record by its letter case.
- **Fix:** That rule was removed, so the refusal is open again.
- **Test:** Two cases of `HeaderEvidenceTest.refusesAHeaderOfOtherNames`. Only the tester's script was seen to fail without
  the fix.
- **Cost:** Some valid files need `title_rows`.
