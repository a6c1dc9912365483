# A character class hid a name in job code

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** The pattern `[Oo]konkwo` left, and no labeled word was reported.
- **Cause:** The check removed only format specifiers and backslash classes, so it searched `ookonkwo`.
- **Fix:** `PatternSpellings` lists what a pattern spells through small classes, alternatives and optional parts, and each spelling is searched. A word with too many spellings matches.
- **Test:** `LabeledConstantsTest.patternThatSpellsALabeledWordStaysInside`.
- **Cost:** See [the measurements](../unproven-exemptions.md).
