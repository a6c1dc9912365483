# `ingest --wait` never returned on a large catalog

- **Found by** a tester (a model).
- **Showed as:** With a catalog whose listing took over 2 s, the command printed nothing and did not return, while a worker listed the catalog again and again.
- **Cause:** Each poll started a search of its own, and discarded it after 2 s.
- **Fix:** An incomplete response names its search, and the next poll waits for that one. Callers that arrive before a search starts share it.
- **Test:** `SharedRequestsTest`, which fails if a poll's ID is ignored.
- **What remains:** Each search still lists all released files once, and without `--wait` a command lists the withdrawn blocks only if the search takes under 2 s.
