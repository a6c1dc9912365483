# copied-map-entry-hides-state

- **Found by:** a developer, a model, who checked the library rules against the libraries.
- **Showed as:** `new ArrayList<>(map.entrySet()).get(0).setValue(x)` on a mapper's map was judged independent, so blocks
  would not see each other's changes. So were `values().remove` on a reused `HashMap`, `elements().remove()` on a kept
  `JsonNode`, a `Matcher` that its replacement function configures, a formatter with the job's `TemporalField`, and a reused
  `Calendar` with `set(ZONE_OFFSET, ...)`. These were seen as verdicts, not on a cluster.
- **Cause:** Each library method returns a view, keeps an operand or keeps state in a way that its entry did not express.
  `Format.parseObject` and `Writable.readFields` also stood for subtypes that leave them out.
- **Fix:** An entry set is its own element. The calendar and the matcher count as configured, `Collection.remove` as
  dependent on order, and the other calls are unproven. A call through a supertype must also be listed for the receiver's
  class, where that is known.
- **Test:** The last three groups of `mappers.txt`. Nine cases were judged independent without the fix. The case of a
  `Reader` that Commons CSV prints was not seen to fail in its final form.
- **Cost:** None among the benchmark's, the clinic's and the report sets' mappers.
