# substitute-class-name-reaches-output

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** The message of a failed cast, and `getClass`, named Cordon's classes.
- **Cause:** Only some calls of `getClass` hid the substitutes.
- **Fix:** A caught `ClassCastException` abandons a rewritten run. Every `getClass`, under any owner or as a reference,
  gives the library's class or abandons the run.
- **Test:** `RewrittenCodeTest`.
- **Cost:** Such a mapper runs unmodified.
