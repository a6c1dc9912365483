# parts-without-records-refuse-ingest

- **Found by:** testers (models), in two cases.
- **Showed as:** An Avro file that ends with an empty block, as the C++ writer leaves it, was refused as damaged. An ORC part with the schema `struct<>` refused its directory.
- **Cause:** Avro's reader reports an empty block as it reports a truncated one. A part without fields has none of the policy's columns.
- **Fix:** The decoder reads the remaining blocks itself, and accepts only complete, empty ones. A file with no fields and no records counts as a file of no bytes, in each typed format.
- **Test:** `TypedSourceTest.avroFileMayEndWithEmptyBlocks` and `orcFileWithoutFieldsHasNoRows`.
- **Cost:** As with a file of no bytes, a job over a part without fields uses its own reader.
