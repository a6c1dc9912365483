# object-keys-leave

- **Found by:** a tester (a model) of ingest and labeling, as a lead.
- **Showed as:** A sensitive field held `{"Drevany": "wife"}`, and another subject's note with `Drevany` left. With the key in
  lower case, the subject's own note left too.
- **Cause:** A key's spelling decided whether it was labeled, and `drevany` is spelled like `name`. JSON Lines had the same rule,
  and dropped the nested names of a malformed line. Parquet files with maps are refused.
- **Fix:** Every key is an own value. It enters the dictionary too, unless `ObjectKeys` finds it to be a column name, or a key of
  at least 8 and most of the batch's sampled subjects. One that does not start with a capital gets entries that the code check
  ignores, so that `value` in a small file keeps no job inside. The dictionary's marker and the upgrade's settings have version 5.
- **Test:** `ObjectKeyTest`; 26 of its 29 cases failed without the fix, and the others guard what must still leave.
- **Cost:** Notes with a schema's words are withheld from subjects that have the object; `labeled-shares.md` has figures. Optional
  keys, and those of a batch with under 8 subjects, withhold every subject's notes, and if capitalized also match jobs' constants,
  until `policy allow` covers them. It refuses identifiers such as `ICD10`.
- **Not covered:** A key that is data and that most subjects share is only an own value, as under `common_values`.
