# Lookup table leaves without audit record

- **Found by** a tester, which is a model; its part was operator's tools.
- **Symptom.** `audit --path` and `relabel` said that a lookup table had not left, although a job's code held its rows.
- **Cause.** The record of the code had no origin.
- **Fix.** Each sending of the code adds a record for each block of its tables, and `relabel` reads those too.
- **Test.** `InFlightLabelTest.aLookupTableIsAuditedWithItsCodeAndOutdatedByALaterLabel`; not run on the earlier code.
  The script's set-up fails, since it looks for the table on the untrusted disk and tables now stay in memory. A copy
  that instead requires rows mapped outside passes, with and without its control.
- **Cost.** More audit records.
