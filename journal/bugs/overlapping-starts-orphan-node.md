# overlapping-starts-orphan-node

- **Found by:** a tester, a model.
- **Showed as:** A node's process survived `cluster stop` after overlapping starts.
- **Cause:** Each start wrote the one file that named the process.
- **Fix:** `cluster stop` ends by searching all processes for the nodes' own arguments.
- **Test:** `NodeFilesTest.listsANodeThatNoFileNamesAndNoOtherUserOfItsDirectory`, which covers only the search. It was not run without the fix. The tester's script passes.
- **Cost:** None.
