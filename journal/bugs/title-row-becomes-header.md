# title-row-becomes-header

- **Found by:** an independent tester, a model (real use).
- **Showed as:** `Facility,North,,` was taken for the header, and 30 of 30 names left.
- **Cause:** The first line with the required names won, and the real header then passed as a row.
- **Fix:** `HeaderSearch` refuses the file if a later line could be the header too, also one without the policy's names. The new key `title_rows` settles it. Whether that line is a record is still judged by its content: IDs, dates and recurring values.
- **Test:** `AmbiguousFileTest.aTitleThatCouldBeTheHeaderNeedsTitleRows`, `aTitleDoesNotSupplyAColumnThatTheHeaderLacks`, `ordinaryFilesNeedNoSetting`
- **Cost:** In a trial with 5,068 random valid tables whose values often equal column names, 10 were refused and need a key; none of 14,272 with random titles or second exports leaked. The rules were tuned on that trial. A second seed gave one leak, now fixed, and one misread header, in a table of only words below three title lines that each start with a column's name; `title_rows` prevents it.
