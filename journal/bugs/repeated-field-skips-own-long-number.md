# repeated-field-skips-own-long-number

- **Found by:** a developer (a model), by reading the filters of `OwnValues`. It was not run on a cluster.
- **Showed as:** A public field with a long run of digits is withheld if it holds a labeled number of its own record. If that number was only a part of a labeled value, and an earlier record
  of the batch had the same field, the test was skipped unless another bit of the signature happened to be set.
- **Cause:** The signature for public fields left out every value that does not count in them, although the rule for long numbers applies to all.
- **Fix:** The bit for long numbers is always set. A cached field is then labeled as an uncached one.
- **Test:** `SearchPrefilterTest.signaturePassesALongNumberWithinAPublicField`, which failed without the fix.
- **Cost:** None that was measurable. No label of the compared tables changed.
