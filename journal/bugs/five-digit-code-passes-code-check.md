# A five-digit code passed the code check

- **Found by.** A tester, a model, whose part was labels.
- **Symptom.** The labeled code `296.32` left in a setting.
- **Cause.** Five digits matched only as an unbroken run, so the code never matched its own spelling.
- **Fix.** In code, five digits match in any grouping. In a `scan` field, they also match in the grouping of the labeled
  value.
- **Test.** `SentTextsTest.settingWithALabeledValueOrAPathStaysInside`;
  `MatchingTest.fiveDigitCodeMatchesInAScanFieldOnlyAsItIsGrouped`.
- **Cost.** One more dictionary entry for each such code, which the upgrade derives.
