# Libraries for each task

The developer was a model.

## The problem

The engine and all jobs shared Jackson, Gson and three Commons libraries. Their static fields hold default objects that any user can configure, so [one job changed another's output](bugs/shared-pretty-printer-changes-other-job.md).
The guards knew static setters and a list of others, and each tester found one more.

## Options

| Option | Verdict |
|---|---|
| A longer list of setters | It misses the next one, and reflection. |
| One copy for each jar | Two jobs of one jar would still share it, and those are the likeliest pair. |
| A copy in every loader | The models of `readTree` and `JsonNode` link to the engine's Jackson, so no mapper of JSON would leave. Proven code calls only listed methods, and needs no copy. |
| **A copy in each loader of unproven code** | Chosen. It is how Avro and Commons Lang already work, so [warm classes](warm-classes.md) keep the copy compiled and reset its static fields for each task. |

A reducer, comparator or output format that names such a library no longer counts as free of static state, so it gets such a loader too. That replaced `StaticState`'s rules for a static `ObjectMapper`.
Guava stays shared: it has no defaults to configure. Snappy loads a native library, which only one loader can own.

## What remains

- A declared mapper gets a copy unless its jar names Jackson's trees or `readValue`, whose rewritten calls need the engine's classes. Such mappers share those with each other and with proven ones.
- The JDK cannot be loaded twice, and objects of Hadoop pass between a job and the engine. A change of their state that the guards miss still reaches other jobs; `method-handle-changes-other-job` shows it.
  Only a process for each unproven job would close that, and a worker runs at most eight. A guard on method handles was not tried; reflection on a private map would still evade it.

## Cost

A worker loads and compiles a library once more for each jar and concurrent task, and runs its initializers for each task. The reference loads it for each task.
The warehouse's `informatics_latest_a1c`, which reads JSON with Jackson inside, took 7.8 CPU-seconds on cold workers against 5.5 on bbf7751b, in [one run each](own-reader-decides.md#cost) that includes other changes.
