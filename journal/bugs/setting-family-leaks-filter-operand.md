# setting-family-leaks-filter-operand

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it in a unit test.
- **Showed as:** `getInt("weight." + diagnosisPrefix, 0)` sent all names of that family, which list prefixes of sensitive
  codes.
- **Cause:** Only `getBoolean` and reads without a default value counted as a test of the names.
- **Fix:** Every read whose name holds a part of the record counts.
- **Test:** `IndirectFiltersTest.familyOfSettingsThatASensitiveFieldNamesStaysInside`; all 3 cases failed before the fix.
- **Cost:** See `leads-code-check.md`.
- **Not covered:** Under a read with a default value, a suffix that is one lower-case word is only checked against the
  dictionary. The reproducer of `setting-name-leaks-labeled-value.md` requires that such a family leaves; its family no longer does, so its set-up fails.
