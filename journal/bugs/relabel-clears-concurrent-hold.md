# relabel-clears-concurrent-hold

- **Found by:** a developer (a model), from a lead. It was reproduced through the catalog's client, not with separate commands.
- **Showed as:** A relabel published its unheld version over a file that had been held meanwhile.
- **Cause:** `ingest --hold` holds a file that a concurrent ingest has just published through `SetHeld`, which changes no
  version, so the relabel's version check passed.
- **Fix:** With `Publish.keeps_holds`, the catalog refuses that publication.
- **Test:** `DictionaryChangeTest.relabelKeepsConcurrentHold`, seen to fail without the fix.
- **Cost:** The relabel must be repeated.
