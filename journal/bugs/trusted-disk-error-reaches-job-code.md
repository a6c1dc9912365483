# A trusted worker's disk fault changed an output

**Found by** a tester (a model), whose part was the core. A mapper caught EIO from a side file, and a `PrintWriter`
swallowed a full disk.

**Cause.** Only `cordon:` paths had a fault barrier.

**Fix.** Handlers that can catch an `IOException`, and the failures that `PrintWriter`, `PrintStream` and `Scanner`
swallow, are inspected. A resource fault aborts the attempt, as an uncaught one now does. `Formatter`, and a library
outside the job's jars that swallows one, are not covered.

**Test.** `LocalFileRewriterTest`, `TaskEnvironmentTest`. It was not run without the fix.

**Cost.** A job that meets such a fault on several workers fails, even if it catches it.
