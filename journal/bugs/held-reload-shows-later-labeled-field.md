# held-reload-shows-later-labeled-field

- **Found by:** a tester (a model).
- **Showed as:** After `ingest --hold --replace` and a later label, `release` sends rows that the pool has, less the one matching field.
- **Cause:** The new version counts as never sent, although its unchanged rows were.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/held-reload-shows-later-labeled-field`, which is expected to fail.
