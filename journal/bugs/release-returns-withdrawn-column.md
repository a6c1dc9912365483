# release-returns-withdrawn-column

- **Found by:** two testers (models), one through `release` and one through a reload.
- **Showed as:** The pool got a withdrawn column again, less the one labeled field, and could compare it with its earlier copy.
- **Cause:** Both commands sanitized the file from scratch.
- **Fix:** See [what stays withheld](../kept-fields.md).
- **Test:** `WithheldFieldTest.onlyARelabelWithTheLabelReturnsAWithdrawnColumn` and `aReleaseWithdrawsAWholeColumnOfABlockThatHasLeft`.
  What is new there failed without the fix.
- **Cost:** A reload no longer returns a withdrawn column to the pool, so its jobs stay inside for those rows until a `relabel`.
