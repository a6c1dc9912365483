# pattern-keys-change-order-within-split

- **Found by:** an independent tester, a model.
- **Showed as:** With first-match rules in a `HashMap<Pattern, String>`, equal rows of one split got different categories,
  because each mapper instance had its own order.
- **Cause:** Only heap objects of a known class could count as keys with an identity hash. Immutable library objects and
  lambdas could not.
- **Fix:** An immutable library object whose class has no `hashCode` carries a marker through variables and containers. It
  counts as such a key, as does a lambda, and a job object that holds either. A stream's collector is checked for the marker
  only before the first record, and not for lambdas; see `open-leads.md`.
  A lambda that comes out of an array or a collection is not recognized either.
- **Test:** `mappers.txt`, "Immutable keys and lambdas whose hash code is that of their identity". Its five nondeterministic
  cases failed without the fix.
- **Cost:** A mapper that iterates over such a collection maps by split, inside.
