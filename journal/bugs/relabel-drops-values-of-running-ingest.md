# Relabel drops values of running ingest

- **Found by** a tester, which is a model; its part was earlier suspicions.
- **Symptom.** A `relabel` erased the values of the same content, which an ingest was loading at another path.
- **Cause.** The client looked only at published files, and the ingest did not check its own segments.
- **Fix.** The catalog decides, and counts declared ingests. A publication fails if one of its segments is gone.
- **Test.** `DictionaryChangeTest.aCorrectionKeepsTheValuesOfARunningIngestAndOfADeletedFile`.
- **Cost.** A publication lists its segments.
