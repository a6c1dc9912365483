# After a purge, a listing of the whole catalog blocked repair

- **Found by** a tester (a model).
- **Showed as:** A worker that could not list the catalog in 2 minutes confirmed no purge and copied no replica.
- **Cause:** To erase the indexes of purged blocks, each worker listed all released files, before it repaired anything.
- **Fix:** That action is deleted. A worker already erased the indexes of the blobs that it no longer has, after deleting them and before confirming the purge.
- **Test:** None in this repository, since the fix removes the call.
- **Cost:** The index of a held or replaced block stays as long as its blob.
