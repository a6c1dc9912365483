# unset-calendar-reuses-earlier-clock

- **Found by:** an independent tester, a model.
- **Showed as:** A caught `ParseException` left a new `Calendar` at the current time. The block was cached, and a later run
  kept the first one's time.
- **Cause:** `isTimeSetNext` ignored handlers between the creation and `setTime`, and did not check that the new calendar is
  that call's receiver.
- **Fix:** The calendar's variable must be dead in each such handler, and must be the receiver. Otherwise the creation
  observes the clock.
- **Test:** `mappers.txt`, "A new calendar holds the time of its creation". The cases of the handler and of the other
  receiver failed without the fix.
- **Cost:** Every row that reaches such a creation is mapped inside, and is not cached.
