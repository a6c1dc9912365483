# concurrent-large-jars-crash-workers

- **Found by:** a tester, which is a model.
- **Symptom:** A batch of eight jars, each with 136 MiB of classes, made 512 MiB trusted workers exit repeatedly. Jobs failed or never ended.
- **Cause:** One class path was limited, but not the sum of those in use. The same held for settings.
- **Fix:** The client estimates a job's class bytes, and each worker reports its heap. `HeapAdmission` defers a job's plan while the sum would
  exceed half of the smallest heap. A single job always fits. A job of lower priority, or one submitted over a minute later, passes the first
  deferred job only if it leaves enough heap for that job.
- **Tests:** `HeapAdmissionTest`: three tests failed without the fix, and two show what must not be deferred. `ClassFileSizesTest` failed with
  nested jars left out.
- **Cost:** Such jobs run in turn, and even one of higher priority waits for the admitted ones to end. A client reads each jar's directory once.
  `JobSpec.class_bytes` and `WorkerHello.heap_bytes` are new and stay in the trusted pool.
- **Not covered:** `explain`, the class files of an earlier release's client, and the coordinators' own memory for large settings.
