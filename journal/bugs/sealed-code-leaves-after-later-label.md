# Sealed code leaves after later label

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** A job's lookup table and a setting left after their values had been labeled.
- **Cause.** The code was checked only for the plan.
- **Fix.** Sealed code names its checked texts and its tables' blocks. `JobCodes` has a trusted worker search them
  before the code is first sent and after each change of the dictionary. A match, or a table's block that is no longer
  released, revokes the code, ends the attachments that were sent it, and restarts the job inside.
- **Test.** `PoolWithdrawalTest`, `InFlightLabelTest.aLookupTableIsAuditedWithItsCodeAndOutdatedByALaterLabel` and
  `CodeCheckTest.sealedCodeNamesWhatLaterLabelsCanOutdate`. They do not compile against the earlier code, on which the
  script failed.
- **Cost.** One call for each job and change. A revocation also costs the other jobs their tasks in those groups.
