# renamed-second-header-swaps-columns

- **Found by:** a developer (a model), from a tester's lead.
- **Showed as:** After `encounter,unit,patient` in a file with the header `visit,name,ward`, names left in the public `ward`.
- **Cause:** A header without a known name was found only if it moved a column's shape or its recurring values.
- **Fix:** A line of distinct words that no earlier record has, between records with several numbers or codes, is a header too,
  if a sensitive column and one that may leave both hold words.
  One number or code suffices if `WordCounts` shows the swap: one of the two columns has more words in three quarters of up to
  20 earlier records, and the other in as many of the next 20.
- **Test:** `HeaderEvidenceTest.refusesRenamedHeaderThatReplacesSeveralNumbers` and `refusesRenamedHeaderThatSwapsWordCounts`,
  each seen to fail without its part of the fix.
- **Cost:** A record of that form refuses its file, until the policy has `single_header`.
- **Open** (`OpenBugTest` runs its script): The names still leave if the swapped columns' values never recur, and either no column
  holds numbers or codes, or one does and the word counts are similar.
- **Why no rule on the file can fix it:** Under `visit,name,ward`, take the lines `10,Ada,East`, `Consult,Hall,Child` and
  `12,Park,Lane`. This is one export, in which patient Hall had a consultation in the ward for children. It is also two exports, of which
  the second names its columns for the consultation, the hall and the child. The bytes and the policy are equal, and `Lane`
  is public in one reading and labeled in the other.
- **Why withholding does not fix it:** Keeping the doubtful line inside protects nothing, since the records after it leak. All of
  those would have to stay inside, and their public values enter the dictionary, as they may be names. In a table of words every
  line is doubtful, so no such table could leave, and its public values would be withheld from all other tables.
