# overflowing-comparator-sorts-differently

- **Found by:** a tester, a model.
- **Showed as:** A secondary sort by `(int) (millis - other.millis)` differed from the reference in 23 of 6,000 lines.
- **Cause:** The overflow makes the comparator intransitive, as in [the earlier case](intransitive-key-order-changes-groups.md).
- **Not a bug:** the order under such a comparator is a stated limit, since one machine has no single result either. Nothing was changed.
