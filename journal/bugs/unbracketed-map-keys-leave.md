# unbracketed-map-keys-leave

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it.
- **Showed as:** The keys of a labeled `"Drevany"=>"wife"`, `Drevany=1;Pell=2` or `[4821397:12]` left in other subjects' notes. So did
  the values of `"wife"=>"Drevany"` and `son=Pell&wife=Drevany`.
- **Cause:** `ListItems` looked for keys only within brackets, and took every colon between digits for part of a time.
- **Fix:** `MapEntries` reads each labeled value and each of its items as a map, with any of the usual operators and delimiters. Its
  keys follow the rule of `ObjectKeys`, and its values count as items. Times, dates before a colon, MAC and IPv6 addresses, URLs and
  prose are no maps. The dictionary's marker and the upgrade's settings have version 6.
- **Test:** `ObjectKeyTest.withholdsMapEntryWithoutObjectSyntax`; 24 of its 25 cases failed without the fix.
  `findsNoMapEntryInTimesAddressesOrProse` and `treatsUnbracketedSchemaKeyAsPartOfValue` guard what must still leave.
- **Cost:** Such a map withholds as much as the same map in JSON, and its column takes about a third more CPU time; see `labeled-shares.md`.
- **Not covered:** A single `Drevany: wife` has the form of `Plan: rest`, so its key is only an own value. So are the entries
  within prose or a URL's query, like any other part of a value.
