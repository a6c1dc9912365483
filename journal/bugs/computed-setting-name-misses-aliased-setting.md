# A computed name missed a setting that left under an alias

- **Found by.** A tester, a model, whose part was mappers.
- **Symptom.** A limit that `setup` read by a literal and by a computed name was 0 outside.
- **Cause.** The real name left only if a remaining constant was its prefix.
- **Fix.** Every name that such a `setup` reads also leaves as itself. `PlannedConfiguration` defers any read that the plan
  does not list.
- **Test.** `SetupInputsTest.settingThatIsReadByALiteralAndByAComputedNameLeavesUnderBoth` and
  `unplannedSettingDefersItsRowsEvenIfTheErrorIsCaught`.
- **Cost.** `UntrustedCode` lists the unset names and the prefixes that may be read.
