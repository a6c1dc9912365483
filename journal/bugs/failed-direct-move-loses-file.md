# failed-direct-move-loses-file

- **Found by:** a tester, a model.
- **Showed as:** `fs -moveFromLocal -d a._COPYING_ missing /target` deleted the local file and published nothing.
- **Cause:** The shell took each name with that suffix for its own temporary file, which it published only if the whole command succeeded.
- **Fix:** With `-d`, Hadoop's shell writes no temporary file, so each file is published when its stream closes.
- **Test:** `CommandLineTest.failedDirectMoveKeepsAFileWithTheTemporarySuffix`. It was not run without the fix; a script showed the bug on the earlier build.
- **Cost:** None.
