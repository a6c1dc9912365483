# setting-family-leaks-filter-operand

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it in a unit test.
- **Showed as:** `getInt("weight." + diagnosisPrefix, 0)` sent all names of that family, which list prefixes of sensitive
  codes.
- **Cause:** Only `getBoolean` and reads without a default value counted as a test of the names.
- **Fix:** Every read whose name holds a part of the record counts.
- **Test:** `IndirectFiltersTest.familyOfSettingsThatASensitiveFieldNamesStaysInside`; all 3 cases failed before the fix.
- **Cost:** See `leads-code-check.md`.
