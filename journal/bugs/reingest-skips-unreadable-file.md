# Reingest skips unreadable file

- **Found by** a tester, which is a model; its part was operation.
- **Symptom.** The documented ingest of a file with a lost block was skipped.
- **Cause.** Only hashes were compared.
- **Fix.** A file or a dictionary segment is skipped only if a worker confirms an intact replica of each block.
  Otherwise it is stored again.
- **Test.** `DictionaryChangeTest.aRepeatedIngestStoresALostBlockAndALostSegmentAgain`.
- **Cost.** A worker reads each block of a skipped file once.
