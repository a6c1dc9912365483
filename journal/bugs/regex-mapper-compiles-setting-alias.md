# Hadoop's `RegexMapper` compiled an alias

- **Found by.** A tester, a model, whose part was mappers.
- **Symptom.** A search for `fall|sepsis` found nothing once a patient was named Fall.
- **Cause.** Hadoop's own mappers are not sent, so their reads of settings were neither seen nor rewritten.
- **Fix.** No setting becomes an alias if such a mapper reads any, so a labeled one keeps the job inside.
- **Test.** `SetupInputsTest.hadoopsOwnMapperNeverGetsAnAlias`.
- **Cost.** Those jobs map inside.
