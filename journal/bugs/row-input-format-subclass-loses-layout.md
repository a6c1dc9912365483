# row-input-format-subclass-loses-layout

- **Found by:** an independent tester, a model (real use).
- **Showed as:** A subclass of `RowInputFormat` read ingested files with the default layout.
- **Cause:** The client compared the format's class name.
- **Fix:** Every format but Hadoop's own gets the layouts.
- **Test:** `RowLayoutsTest`
- **Cost:** One more catalog call for a job with a format of its own.
