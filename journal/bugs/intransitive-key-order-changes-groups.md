# intransitive-key-order-changes-groups

- **Found by:** an independent tester, a model (the analyses).
- **Showed as:** A `compareTo` with a cycle (2 < 10 < 1A < 2) gave fewer groups than on the reference.
- **Cause:** `OrderCheck` compares only neighboring merged keys, so a cycle can pass.
- **Not a bug:** this is the stated limit for a comparator that is not transitive. One machine has no single result either, since
  the groups depend on its spills. The tester reported no lost or repeated record. Nothing was changed.
