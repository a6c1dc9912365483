# batch-drivers-share-cached-file-system

- **Found by:** a tester, a model.
- **Showed as:** One driver's report overwrote another's in an HDFS, and one driver's `close` failed another.
- **Cause:** All drivers shared `FileSystem.CACHE`.
- **Fix:** The driver gets [a process of its own](../driver-processes.md). So does one that sets a counter limit, which Hadoop keeps in a static field too.
- **Test:** `SharingProofTest.argumentCanRequireAProcess`, and the tester's script with an HDFS.
- **Cost:** That of the process.
