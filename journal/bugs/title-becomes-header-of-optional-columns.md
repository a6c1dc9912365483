# title-becomes-header-of-optional-columns

- **Found by:** an independent tester, a model (earlier suspicions).
- **Showed as:** With every listed column optional, a title became the header, and names and ID numbers left.
- **Cause:** The first line with two names won.
- **Fix:** The same search as for required columns: optional names choose the line and the delimiter, and a line without them must have the table's width and no rival.
- **Test:** `AmbiguousFileTest.aTitleThatCouldBeTheHeaderNeedsTitleRows`
- **Cost:** Such a file needs `title_rows`.
