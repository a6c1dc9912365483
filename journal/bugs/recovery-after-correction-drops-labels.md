# recovery-after-correction-drops-labels

- **Found by:** a tester (a model).
- **Showed as:** After a recovery from a coordinator that had missed a policy's correction, the table's names were in no dictionary, and `release` sent them in notes.
- **Cause:** The superseded segment was kept only if a backup named it. The recovery took its loss for a purge.
- **Fix:** A superseded segment is always kept until its content is purged. A recovery that drops a segment also counts as a purge for [what stays withheld](../kept-fields.md).
- **Test:** `WithheldFieldTest.aCorrectionKeepsTheBlobsOfItsSupersededSegmentWithoutABackup`.
  What is new there failed without the fix.
- **Cost:** 8 bytes for each entry of a corrected file, three times.
