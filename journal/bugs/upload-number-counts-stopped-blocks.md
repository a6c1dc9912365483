# upload-number-counts-stopped-blocks

- **Found by:** a developer (a model), in the review of `new-bytes-toward-the-pool.md`.
- **Showed as:** Two consecutive uploads had the numbers 1 and 8, because six blocks between them had been withdrawn or
  showed a value that was labeled later. No value left, but their count did.
- **Cause:** An upload got its number before its block was read and searched.
- **Fix:** It gets the number just before its first frame.
- **Test:** `GroupUploadsTest.uploadNumbersDoNotCountTheBlocksThatShowALabeledValue`, which saw 1 and 8 before the fix.
- **Cost:** None. The field is new since bfbe6e28, and keeps its meaning.
