# bundled-codec-service-is-ignored

- **Found by:** an independent tester, a model (clients and connectors).
- **Showed as:** A codec in `META-INF/services` was not found, and compressed bytes were mapped as lines.
- **Cause:** Hadoop loads providers once for each JVM.
- **Fix:** The client names a jar's codecs and file systems in its settings (`BundledServices`).
- **Test:** `SubmissionTest.bundledCodecDecodesItsFiles`
- **Cost:** None.
