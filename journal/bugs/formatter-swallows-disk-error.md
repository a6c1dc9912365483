# formatter-swallows-disk-error

- **Found by:** a lead of a tester or reviewer, which a developer reproduced; all are models.
- **Showed as:** A write to a full disk through `Formatter`, or its failure in Hadoop's `IOUtils.closeStream` or Commons IO's `closeQuietly`, went unreported, so the attempt could go on with a partial file.
- **Cause:** Those classes are shared, so their handlers are not rewritten.
- **Fix:** Job code checks a `Formatter` after each call, and closes the JDK's output streams itself before a quiet close.
- **Test:** Variants 6 to 8 of `LocalFileRewriterTest` saw no failure without the fix.
- **Cost:** None.
