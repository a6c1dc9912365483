# lossy-key-field-changes-partition

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A key that writes a `BigDecimal` as a double went to another part file.
- **Cause** Conversions were accepted for a field of any class.
- **Fix** Each listed pair names the field's type. `Text.writeString` and `WritableUtils.writeString` are not listed.
- **Test** `ShuffleCodeTest.partitionsCopiesOnlyByFieldsThatAreSerializedUnchanged`.
- **Cost** With several reducers, a job that partitions by such a field maps by split, inside.
