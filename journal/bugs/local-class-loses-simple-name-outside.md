# local-class-loses-simple-name-outside

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** A local record printed its binary name outside.
- **Cause:** The closure omitted the `EnclosingMethod` attribute.
- **Fix:** It keeps the enclosing class, without the method's name.
- **Test:** `RewrittenCodeTest`.
- **Cost:** None.
