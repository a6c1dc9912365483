# A labeled value left in the name of a setting

- **Found by.** A tester, a model, whose part was labels.
- **Symptom.** `weight.48213` and `weight.QZV` were in an untrusted worker's heap.
- **Cause.** Names were searched for distinctive values only, and not for the operands of filters.
- **Fix.** Names of settings and kept class names are checked as values are. One match keeps all settings with that prefix
  inside, and `PlannedConfiguration` defers the rows that read one. A membership test (`getBoolean`, or `get` without a
  default) by a sensitive field keeps the family inside without any match. A table of weights that is read with a default
  still sends its names if none is labeled or an operand; the reproducer's set-up requires that.
- **Test.** `SentTextsTest.labeledNameKeepsItsFamilyOfSettingsInside` and `keptClassNameIsCheckedLikeAValue`.
- **Cost.** The rows that read such a setting map inside.
