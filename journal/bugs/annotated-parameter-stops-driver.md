# annotated-parameter-stops-driver

- **Found by:** an independent tester, a model (the resume fixes).
- **Showed as:** A driver with an annotated parameter, or one that bundles Guava, failed to load.
- **Cause:** Caused by the fix of resume-empties-database-table: the buffering rewriters gave ASM a descriptor without parameters.
- **Fix:** Parameter annotations pass straight through (`BufferedMethod`).
- **Test:** `DriverClassLoaderTest`, which verifies every rewritten class of three libraries.
- **Cost:** None.
