# An interrupted `fs -put` left a file that jobs read as input

**Found by** a tester (a model).

**Showed as.** After a SIGTERM and a successful repetition, `NAME._COPYING_.UUID._COPYING_` stayed beside `NAME`, and jobs counted its rows twice.

**Cause.** The shell published the temporary file, and renamed it in a second change. Its private name meant that no later command replaced it.

**Fix.** `ShellFileSystem` keeps the temporary file's entry in memory, and publishes it under the target's name, for `-put`, `-cp` and `-moveFromLocal`.

**Test.** `CommandLineTest.putPublishesNoTemporaryFile` fails without the fix.

**Cost.** None. The access log has one `write` record in place of a `write` and a `rename`.
