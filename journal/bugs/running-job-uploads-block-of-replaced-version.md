# Running job uploads block of replaced version

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** The blocks of a replaced version were uploaded after a stricter `relabel`, because a job read it.
- **Cause.** A retired version stayed released while it was pinned.
- **Fix.** A retired version is never released.
- **Test.** `CatalogRandomizedTest`, whose model had released pinned versions, and now does not.
- **Cost.** A running job maps the changed blocks of a replaced or deleted input inside.
