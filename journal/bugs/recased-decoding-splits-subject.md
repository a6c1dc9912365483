# recased-decoding-splits-subject

- **Found by:** an independent tester, a model (review of the fixes). It was a regression.
- **Showed as:** The subject `Jan Kříž` no longer equalled `JAN KRIZ`, whose notes left with an own value.
- **Cause:** `decodeSubject` took `íž` for misdecoded UTF-8 in lower case, and a subject has only one spelling.
- **Fix:** Subjects are not decoded in that way.
- **Test:** `SpellingTest.equatesTheSpellingsOfASubject`. Only the tester's script was seen to fail without the fix.
- **Cost:** A subject that was both misdecoded and recased is another subject.
