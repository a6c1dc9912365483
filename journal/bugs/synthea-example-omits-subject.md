# synthea-example-omits-subject

- **Found by:** an independent tester, a model (real use).
- **Showed as:** A patient's dates of birth and death left in that patient's encounters.
- **Cause:** No policy of the example had a `subject`.
- **Fix:** All four have one, and `ingest` warns of `match_words` or `common_values` without it.
- **Test:** `ExamplePolicyTest`
- **Cost:** None.
