# calendar-field-reuses-earlier-clock

- **Found by:** an independent tester, a model.
- **Showed as:** A mapper with the field `Calendar today = Calendar.getInstance()` reported the first run's time in a second
  run, which reused every split.
- **Cause:** The time of a calendar's creation was modeled as an earlier record's write. Reading it made the mapper stateful,
  but left it deterministic. A calendar that `setup` passed to another library method was not checked.
- **Fix:** Such a calendar's creation is unproven if a record or `cleanup` may read it before its time is replaced. Before
  the first record, only its own setters may be given it.
- **Test:** `mappers.txt`, "A new calendar holds the time of its creation". These cases failed without the fix, as did an
  earlier one that now expects nondeterministic instead of stateful.
- **Cost:** A calendar field whose time `setup` sets, and that records only read, now keeps its mapper inside instead of
  being replayed.
