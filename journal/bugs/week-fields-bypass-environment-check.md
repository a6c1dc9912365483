# week-fields-bypass-environment-check

- **Found by:** a tester, which is a model; its part was the link.
- **Symptom:** A worker with other locale data counted weeks differently.
- **Cause:** Locale data and zone rules were compared only for a list of class names.
- **Fix:** Every job is compared on both. `Math` functions are still compared by name, since a call cannot avoid naming them.
- **Tests:** `SharedWorkerTest.untrustedWorkerWithOtherLocaleDataMapsNoJob` (it asserted the opposite before).
- **Cost:** A worker with other zone rules or locale data gets no work at all.
