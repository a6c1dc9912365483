# libjars-classes-escape-driver-guards

- **Found by:** a model, by reading. A developer, a model, reproduced it.
- **Showed as:** A resume skipped a driver whose `-libjars` class had read a local file that had changed since, and kept the stale output. Under `--reference` and `explain`, the driver could not load that class at all.
- **Cause:** Hadoop's `GenericOptionsParser` creates a plain `URLClassLoader`, whose classes were not rewritten. It also takes only the jars whose file system equals the local one, and those two commands create a new file system for each lookup.
- **Fix:** Each driver has its own copy of that parser, which creates a `LibraryClassLoader`. All instances of each of the two file systems are equal. A class loader that a driver creates itself is still not observed.
- **Test:** `ResumeSideEffectsTest.driverThatAppendsToALocalFileIsCalledAgainOnlyIfAFileOfItsLibraryChanges` and `driverLoadsALibraryClassInAnExplanationAndOnTheReference` failed without the fix.
- **Cost:** In a driver, a `-libjars` class meets the same refusals as one in the jar's `lib/`.
