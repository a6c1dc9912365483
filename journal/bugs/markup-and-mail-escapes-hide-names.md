# Markup and mail escapes hide names

- **Found by** a tester, which is a model; its part was earlier suspicions.
- **Symptom.** Names between HTML tags, in quoted-printable or `_x0020_` escapes, and plurals left in their own records.
- **Cause.** `Escapes` had no form for these, and a match ended only at a token boundary.
- **Fix.** `Spellings` tries each notation by itself, in any order, so that one cannot spoil another; RTF, BBCode and
  soft line breaks are among them. Plurals match. The code check uses the same matcher.
- **Test.** `SpellingTest.findsAValueOfAnotherRecord`. `LabelingTest` had asserted that a plural leaves, and now asserts
  that it does not.
- **Cost.** The dictionary changes, so the upgrade runs again; `labeled-shares.md` has the withheld shares. A text with
  several notations is searched once for each combination.
