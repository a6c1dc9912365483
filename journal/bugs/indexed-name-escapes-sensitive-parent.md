# indexed-name-escapes-sensitive-parent

- **Found by:** a tester (a model).
- **Showed as:** Under `default: public`, a column `patient[0].name` left although `patient` or `patient.name` was sensitive.
- **Cause:** Only a period separated the segments of a name, and an index counted as a member.
- **Fix:** Classes, labels and `match_words` compare `FieldPath`s. One underscore between words is no separator: `visit_count` beside a sensitive `visit` is
  mostly another column, and its values would enter the dictionary.
- **Test:** `FlattenedPathTest.aFlattenedColumnIsCoveredByItsParent`. Its new cases failed without the fix, but for one of `match_words`.
- **Cost:** An unrelated `visit_2` beside a sensitive `visit` must be listed.
