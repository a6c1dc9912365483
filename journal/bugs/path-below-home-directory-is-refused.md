# path-below-home-directory-is-refused

- **Found by:** a tester, a model.
- **Showed as:** `getWorkingDirectory() + "/rows"` failed with "Wrong FS: cordon://rows".
- **Cause:** The root prints as `cordon:/`, so the appended name became a host.
- **Fix:** The file systems return a root that prints as `cordon://`. HDFS's `/user/NAME` was rejected, since it would silently move every relative path of an existing script. `Job.getWorkingDirectory()` parses the text again, so it still prints `cordon:/`.
- **Test:** `CordonFileSystemTest.pathBelowTheWorkingDirectoryCanBeConcatenatedAndItsCreatorHasAccess`.
- **Cost:** None.
- **Undone:** The root's text `cordon://` was no URI, and no prefix of other paths, so a tester (a model) got a wrong answer from a mapper that compared the two.
  That is worse than a refused path, so the root prints as `cordon:/` again and this bug is open. A home directory below the root would fix it, but moves every relative path.
- **Why no text works:** The root's text must be a URI, and a prefix of every qualified path. Without a host, only `cordon:/` is both, and a name appended to it with a slash becomes a host; Hadoop's `file:/` does the same.
  A host in all paths would change every output that prints one. Reading `cordon://rows` as `/rows` would leave `getName` empty and `getParent` null, which turns a clear refusal into a wrong answer.
