# resume-repeats-hdfs-rotation

- **Found by:** a tester, a model.
- **Showed as:** A resume called a driver again that rotates a directory of an HDFS, and so deleted the only copy of a report.
- **Cause:** An effect is recorded at `connect`, and the driver sent its calls over the IPC connection of an earlier one.
- **Fix:** The driver gets [a process of its own](../driver-processes.md).
- **Test:** `SharingProofTest.argumentCanRequireAProcess`, and the tester's script with an HDFS.
- **Cost:** That of the process.
