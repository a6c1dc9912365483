# An upgrade of a bundled library reused stale blocks

- **Found by.** A tester, a model, whose part was reuse.
- **Symptom.** Commons CSV 1.12 gave the result of 1.10.
- **Cause.** The key hashed only the classes that the analysis read.
- **Fix.** It also hashes every bundled class that the analysis replaces or skips, and all that those name. The key has a
  version, so no result of an earlier release is reused.
- **Test.** `SetupInputsTest.bundledLibraryThatTheAnalysisSkipsIsPartOfTheKey`, for Commons CSV, opencsv, Gson and SLF4J.
- **Cost.** The first night after the upgrade maps every block.
