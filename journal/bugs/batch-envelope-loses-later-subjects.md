# batch-envelope-loses-later-subjects

- **Found by:** a tester (a model) of the labeling fixes.
- **Showed as:** A record after the 64th brace of an envelope, or with `}` in a string, lost its subject, and its surname left.
- **Cause:** A limit on the number of objects, and a count of braces that ignored strings.
- **Fix:** The limit is now on their total length, 64 times that of the line. Braces in JSON strings do not count.
- **Test:** `ExcludedValueTest.keepsSubjectOfLastRecordInLargeEnvelope` and `keepsSubjectOfEnvelopedRecordWithBraceInString`, seen to fail without the fix.
- **Cost:** Large envelopes are read completely.
- **Not covered:** A brace in a string of an escaped or printed record.
