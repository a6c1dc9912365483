# A parser's verdict confused null with "null"

- **Found by.** A tester, a model, whose part was merges.
- **Symptom.** A job with the null marker `null` got the verdict of one without a marker.
- **Cause.** The key described the parser's fields with `Arrays.deepToString`.
- **Fix.** Each part of the description has its class and its length.
- **Test.** `ParserCallTest`.
- **Cost.** None.
