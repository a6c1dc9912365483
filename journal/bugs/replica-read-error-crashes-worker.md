# A read error killed the worker

**Found by** a tester (a model), whose part was storage. The JVM ended with `SIGBUS` at each read of the replica.

**Cause.** The replica was read through a memory mapping.

**Fix.** Replicas are read with system calls, and an error marks the replica as damaged. The dictionary's index is still a
mapped temporary file.

**Test.** `LocalBlobStoreTest.readsMapNoFile`. Only the reproducer has a device that fails.

**Cost.** See [verified reads](corrupt-local-replica-is-read-unverified.md).
