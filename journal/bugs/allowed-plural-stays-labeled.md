# allowed-plural-stays-labeled

- **Found by:** a tester (a model).
- **Showed as:** `explain` listed `beers`, and still did after `policy allow beers`.
- **Cause:** The labeled value was the surname Beer. The match was reported as spelled, but an allowed word names a value.
- **Fix:** `ValueMatcher` reports the value without the suffix.
- **Test:** `MatchingTest.pluralIsListedAsTheWordThatAllowsIt`, which failed without the fix.
- **Cost:** None.
