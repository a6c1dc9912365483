# Mappers overwrote each other's names of cache files

- **Found by.** A tester, a model, whose part was mappers.
- **Symptom.** Under `MultipleInputs`, one mapper's lookup table was empty outside.
- **Cause.** Each mapper hid the names after its own constants, and the last list replaced the others.
- **Fix.** Each mapper has its own list. If two need different values of one setting, the later one stays inside.
- **Test.** `SetupInputsTest.eachOfSeveralMappersFindsItsOwnCacheFile`; the conflict of values has no test.
- **Cost.** None otherwise.
