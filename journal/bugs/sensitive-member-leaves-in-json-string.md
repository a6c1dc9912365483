# sensitive-member-leaves-in-json-string

- **Found by:** a tester (a model).
- **Showed as:** `"patient":"{\\"name\\":\\"X\\"}"` left under a public `patient`, although `patient.name` was sensitive.
- **Cause:** When the policy's path was bound to a flat column, the column above it was a plain value of its own class.
- **Fix:** In every format, the field of a column above a stricter or labeled path is labeled if it has a brace or names the next member. No notation is parsed.
  Making the whole column sensitive was rejected, since names such as `visit` and `visit.note` are often unrelated.
- **Test:** `FlattenedPathTest.aTextThatEmbedsALabeledPathIsLabeled`. It failed without the fix.
- **Cost:** The other members of such a text are labeled too. Only tables with such columns pay for the search.
