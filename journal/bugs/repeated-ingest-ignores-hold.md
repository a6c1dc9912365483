# Repeated ingest ignores hold

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** `ingest --hold` of an unchanged file printed "held", and the file was uploaded.
- **Cause.** A skipped file kept its state.
- **Fix.** The publication holds a skipped file that has a block yet to leave. Of one that is wholly outside, the
  command says that it is not held: a hold would only send it again.
- **Test.** `InFlightLabelTest.aRepeatedIngestHoldsOnlyAFileThatHasYetToLeave`; not run on the earlier code.
- **Cost.** None.
