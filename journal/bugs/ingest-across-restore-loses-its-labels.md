# Ingest across restore loses its labels

- **Found by** a tester, which is a model; its part was operation.
- **Symptom.** An ingest that outlasted a restore sanitized against a dictionary without its own values.
- **Cause.** Nothing checked that its segments still existed.
- **Fix.** The publication of an ingest or a `relabel` names its segments, and fails without them.
- **Test.** `DictionaryChangeTest.anIngestFailsWhenItsSegmentsAreGone`.
- **Cost.** The command must be repeated.
