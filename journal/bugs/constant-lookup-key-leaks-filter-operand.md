# A constant lookup key leaked a filter's operand

- **Found by** a tester (a model) of the code check and filters.
- **Symptom:** a mapper put the codes of a sensitive field into a map and tested `get("OPRQ7")`. The key reached an untrusted worker.
- **Cause:** `InputFlow` took every constant key for a selector of a part of the record.
- **Fix:** a key that is looked up in anything built from the record is an operand, unless it is a list index, or the code stored
  it in a map that has no key from the record. So is the key of `add`, `put` or `merge` whose result is used, and a text with
  letters that is compared by characters or hash code. After a library call reorders the fields, an index names no column.
- **Test:** `IndirectFiltersTest`. Its case with `putIfAbsent` was not run without the fix.
- **Cost:** a key or JSON member that is no column's name, and that no probe clears, becomes an alias or keeps the mapper inside.
- **Not covered:** a prefix without letters that is compared by characters is still judged as a number.
