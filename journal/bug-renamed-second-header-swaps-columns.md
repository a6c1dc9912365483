# renamed-second-header-swaps-columns

- **Found by:** a developer (a model), from a tester's lead.
- **Showed as:** After `encounter,unit,patient` in a file with the header `visit,name,ward`, names left in the public `ward`.
- **Cause:** A header without a known name was found only if it moved a column's shape or its recurring values.
- **Fix:** A line of distinct words that no earlier record has, between records with several numbers or codes, is a header too,
  if a sensitive column and one that may leave both hold words.
- **Test:** `HeaderEvidenceTest.refusesRenamedHeaderThatReplacesSeveralNumbers`, seen to fail without the fix.
- **Cost:** A record of that form refuses its file, until the policy has `single_header`.
- **Open** (`OpenBugTest` runs its script): With fewer than two columns of numbers or codes, and swapped columns whose values never
  recur, the names still leave. That header has the structure of a record such as `pending,Di,North`, which must be accepted.
