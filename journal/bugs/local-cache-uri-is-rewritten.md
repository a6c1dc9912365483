# local-cache-uri-is-rewritten

- **Found by:** a developer, a model, as the remainder of [cache-uris-are-rewritten](cache-uris-are-rewritten.md).
- **Showed as:** No element of a task's `getCacheFiles()` equals the `file:` URI that the driver added.
- **Cause:** The file is on the client's disk, so tasks get the URI of its upload.
- **Attempt:** That URI now ends with the whole local path, so a selection by name, parent or suffix works. Keeping the driver's URI was
  rejected without being built: a task that opens it, which works today, would fail or read another file on any host but the client's,
  unless every local file API were redirected. Open.
- **Test:** `open-bugs/local-cache-uri-is-rewritten`
