# enum-override-dropped-from-untrusted-code

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** Outside, an enum constant from `Enum.valueOf(fallback.getDeclaringClass(), name)` ran the base method.
- **Cause:** The analysis found constants only through a class literal, and the closure omitted the unreached override.
- **Fix:** A call that takes a class of unknown origin, `EnumSet.range` and `complementOf` may give the constants of
  every enum that the code has. An omitted override, method or static initializer is now a trap that fails the run even
  if it is caught.
- **Test:** `RewrittenCodeTest` and `MapperAnalyzerTest` (`mappers.txt`).
- **Cost:** A few more method declarations leave.
