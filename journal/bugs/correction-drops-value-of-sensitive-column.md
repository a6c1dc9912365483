# Correction drops value of sensitive column

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** Making `attending` public dropped a name that an earlier version held in `patient`, and a note with it left.
- **Cause.** `PolicyCorrection` subtracted from the segments of all versions, whose entries do not name their columns.
- **Fix.** It subtracts only from the segments of the content that it has scanned, and only if that is the existing
  version and no base of it.
- **Test.** `DictionaryChangeTest.aCorrectionKeepsAValueThatAnEarlierVersionHeldInASensitiveColumn` and
  `aCorrectionKeepsTheValuesOfAContentThatIsTheBaseOfAnotherVersion`. The class had asserted that a correction removes a
  value from the bases too; that test now uses a value that no earlier version held.
- **Cost.** A wrongly labeled value that any earlier version held stays until a purge or `policy allow`. A correction
  that comes with new content removes nothing.
