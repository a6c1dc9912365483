# large-jars-exhaust-worker-heap

- **Found by:** a tester, which is a model; its part was clients.
- **Symptom:** A second version of a 58 MB jar exhausted 512 MB workers.
- **Cause:** Idle class paths, their analyses and every string of their classes stayed in the heap.
- **Fix:** Idle class paths are limited to a sixteenth of the heap when another is loaded, their analyses go with them, and strings are kept as hashes. Not fixed: each running job's class files are still all in the heap, and the client reads a jar into one array.
- **Tests:** `WorkerHealthTest.idleClassPathIsEvictedOnlyIfItIsLarge` (failed with the fix disabled).
- **Cost:** A large jar is downloaded and analyzed again after another has run.
