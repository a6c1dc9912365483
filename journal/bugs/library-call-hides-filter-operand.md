# library-call-hides-filter-operand

- **Found by:** a tester (a model), in heap dumps of an untrusted worker. It breaks L12, also on bfbe6e28.
- **Showed as:** `setup` split a setting of diagnosis prefixes with `Pattern.split`, or stored them with `Properties.setProperty`,
  and `map` looked up a part of the sensitive field among them. The setting left.
- **Cause:** For a library call without a rule, `InputFlow` kept only the parts of the record among the arguments, so their
  constants and settings reached neither the result nor the receiver.
- **Fix:** Such a call now passes every operand to its result, and to every other operand unless `CallKind` knows it to be
  read-only. So do `Matcher.group`, the `parse` and `read` methods, and a calendar's setters. `getPropsWithPrefix` and
  `getValByRegex` give the names and values of their family, arithmetic keeps a setting, and the fields of an object that Jackson or
  Gson has filled are parts of the record.
- **Test:** `IndirectFiltersTest.operandThatPassesThroughALibraryCallStaysInside`; 10 of its 15 cases failed without the fix.
- **Cost:** See `row-selected-column-leaks-filter-operand.md`.
