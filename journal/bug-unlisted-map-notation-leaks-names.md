# unlisted-map-notation-leaks-names

- **Found by:** a tester, a model, beside [bare-token-hides-map-entries](bug-bare-token-hides-map-entries.md). The URL's query remains from
  [unbracketed-map-keys-leave](bug-unbracketed-map-keys-leave.md). A developer, a model, reproduced each case on a cluster.
- **Showed as:** The name in a labeled `kin = NAME role = wife`, `:kin=>"NAME", :x=>1`, `kin=NAME#role=wife`, Hive map text or
  `https://localhost/contacts?kin=NAME&role=wife` left in another subject's note.
- **Cause:** `MapEntries` does not split these notations into entries, so the name does not enter the dictionary.
- **Fix:** **Open. No fix was attempted.** More delimiters also put more ordinary words into the dictionary, and there was no time to measure that.
- **Test:** `open-bugs/unlisted-map-notation-leaks-names`. It passes with `CONTROL=1`.
- **Cost:** None.
