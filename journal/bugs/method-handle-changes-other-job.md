# A method handle or a static field changed other jobs' output

- **Found by:** a tester (a model), by reading, and then with a script.
- **Showed as:** After one job had called `WritableName.setName` through a method handle, a later job printed that name. `TextOutputFormat.SEPARATOR` and a dozen more setting names of Hadoop are public and not final, too.
- **Cause:** The guards saw only calls of static setters without a result.
- **Fix:** `SharedStateRewriter` guards the routes instead of more names: writes of static fields, reads of mutable ones, `Field`, every lookup of a handle, and internal methods by reflection.
  `SharedSetters` also derives setters that have a result, delegate to another class, or belong to a singleton, and a subclass's name no longer hides one. The guards act when the code runs, so an unused route in a library costs no process.
- **Test:** `SharedStateRewriterTest`, and `SharedWorkerTest.changeThroughAHandleOrAFieldStaysInItsJob`. All 23 changes of the first failed it without the rewriter; the second replaces the script, and was not run without it.
- **Cost:** A lookup in a `ClassValue` at each write of another class's static field, and at each call of another class's static method with a mutator's name. It was not timed.

## What remains

An ordinary object that a shared getter returns, such as a security provider, has ordinary mutators. These were considered:

| Option | Verdict |
|---|---|
| Guard each mutator of a class that some static field of its own mentions | Built. A scan of the shared classes then listed `FileSystem.setPermission`, `Reporter.setStatus` and `Collator.setStrength`, so ordinary jobs would get a process. |
| A process for each job that may reach reflection or a handle | Jackson, Avro and Parquet all do, and it would not cover this route. |
| Mark the objects that static fields reach, and test the receiver of each mutator | The JDK's fields are closed, and the test would precede every `Map.put`. |
| A copy of the classes for each job | The JDK cannot be copied, and the engine passes Hadoop's objects to job code. |
| A process for every job | It ends the shared scan of a block, on which the night's speed depends. |

The open bug `shared-object-changes-other-job` shows it.
