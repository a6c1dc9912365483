# orc-key-schema-keeps-job-inside

- **Found by:** the test suite.
- **Showed as:** A mapper whose key is an ORC struct with a sensitive field stayed inside.
- **Cause:** Every text in such a key had become an operand, the struct's schema included.
- **Fix:** `OutputCalls` takes no constant of the form `struct<...>` for an operand of the shuffle. That is an exemption by form, and no tester has tried it. The dictionary still checks the constant.
- **Test:** `DifferentialOrcTest.reusedOutputStructBindsWithheldTextLate`, which failed without the fix.
