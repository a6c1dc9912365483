# list-item-with-slash-or-space-leaves

- **Found by:** a tester (a model) of the clients.
- **Showed as:** Items such as `4821397/26`, `SW1A 9XZ` and `Zelda de Quillon` of a labeled list left in other subjects' notes.
- **Cause:** An item entered the dictionary only if it matched the pattern of a code or of a capitalized name.
- **Fix:** It now enters unless it is ordinary text: no code, under 5 digits, and only letters in lower case. So scripts without
  case enter too. Clauses of prose stay own values. Commas also separate grouped codes, and names with particles.
- **Test:** `SpellingTest.labelsTheItemsOfAList`, seen to fail without the fix.
- **Cost:** None on the benchmark's data; see `labeled-shares.md`. Dates in a list now withhold equal dates, as a whole value does.
