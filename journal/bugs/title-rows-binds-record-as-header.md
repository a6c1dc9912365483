# `title_rows` made a record the header

- Found by: a tester (a model) of ingest and labeling.
- Symptom: under `title_rows: 1`, `default: public` and only optional columns, an export without its title was ingested with its first record as the header, and the sensitive column left.
- Cause: with `title_rows`, `HeaderSearch` read no other line.
- Fix: the file is refused if a skipped line, or one of the next 100 that is no record, has more of the policy's names; if a later line with the names fills a padded header's blank column; or if the selected line is a record of the line above it.
- Test: `HeaderEvidenceTest.refusesTitleRowsThatMissTheHeader`. Two of its rows (the semicolon, and the value `Patient`) were not run without the fix.
- Cost: a title that names more of the policy's columns than the header has must be removed.
