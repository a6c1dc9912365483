# brace-in-escaped-record-loses-subject

- **Found by:** a tester (a model), with a script.
- **Showed as:** The surname Qi of a record that was escaped within an envelope left in its subject's note, if a text of that record had a brace.
- **Cause:** `Fragments.findObjectEnd` skipped strings only in plain JSON, and `splitMembers` counted the braces within strings.
- **Fix:** The first quote of an object shows how its strings are delimited, at any level of escaping. Two joined CSV rows are also cut before a quote, if both halves are well formed.
- **Test:** `ExcludedValueTest.keepsSubjectOfEscapedRecordWithBraceInString` and `labelsJoinedRecordThatStartsWithQuotedField`, seen to fail without the fix.
- **Cost:** Only malformed and enveloped records take longer.
- **Not covered:** A stray quote that makes a short line part of a well-formed field. Those are the bytes of a valid note with a line break.
