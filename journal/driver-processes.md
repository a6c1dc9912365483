# A process for each driver that is not proven safe to share

## Problem

On Hadoop a driver has a JVM of its own. A batch imitated that within one JVM, by class loaders, snapshots of the JVM's state, and a lock
with which drivers took turns. Testers, who are models, found seven holes in one hour: the file system cache, IPC connections, shutdown
hooks, `deleteOnExit`, URL handlers, and two deadlocks. Two lost data. Each earlier patch had added a guard, and the JDK and Hadoop have more
process-wide state than any list.

## Options

| Option | Outcome |
|---|---|
| Patch each hole | Rejected: a list of what is unsafe fails open. |
| A process for every driver | Built, and measured below. It is the same code without the proof. |
| A process, unless a proof shows that the driver uses only what is safe to share | Kept. |
| Start shared, and move to a process at the first unsafe call | Rejected: by then the driver may have had an effect, and cannot be called again. |
| A thin process, whose file system and job calls all go to the command | Rejected: Hadoop's submitter runs the job's input format, and the session tells its calls from the driver's by their stack. |

## Design

`SharingProof` searches the methods that `main` can reach, and allows only the members of `SharableLibraries`. A file system is chosen by
data and not by code, so arguments and constants must name no other one, and a shared driver may read no file or variable that could.
A URI or a class name that is assembled from fragments escapes it. That needs intent, and drivers are trusted code.

The process has its own connections, and acts as the same client of the run, so a takeover fences it too. The run's records and the resume rule stay in
the command, behind `CallSupervisor`, which the process calls over a Unix socket. It halts when that socket closes.

The session must end after all shutdown hooks, and needs the exit status, also of an exit by reflection. No hook has either, so the agent
instruments `Shutdown.halt`.

A fixed limit on processes would deadlock drivers that wait for each other. Only their starts are limited, to one for each core, and a start waits
while the host lacks memory. A driver that polls with `exists` and `sleep` is shared, and costs no process.

Deleted: `ProcessStateLock`, `DriverThreads`, the lock checks in each method, `OpenConnections`, and the drivers' copies of `JobControl`.
`TaskIsolation` keeps the part that separates a driver from the tasks that the reference runs in its JVM.

## Which drivers share

| Night | Driver classes that share on a cluster | On the reference |
|---|---|---|
| Wide | 44 of 44 | 44 |
| Clinic | 63 of 63 | 23 |
| Warehouse, revenue and pharmacy jars | 4 of 25; the others use Avro, Parquet, ORC or Joda in `main` | 1 |

The 44 proofs of the wide night took 0.3 s in a cold JVM.

## Measurements

The wide night's 180 drivers on 100 rows, with AOT caches. The client, two small clusters and other tests shared 4 cores, at a load average of 180 to 410
on the 32-core machine, so only CPU time and memory compare well. The releases alternated. Times are from the start of `bin/cordon` to the coordinator's
submission timestamp. The last of the 182 jobs are second stages, which wait for the cluster. An argument with a URI gave every driver a process.

| Design | 171st submission | Last submission | CPU time of the command and its processes | Peak PSS |
|---|---|---|---|---|
| bbf7751b: one JVM | 21.6, 16.2, 11.9 s | 63.5, 42.5, 29.4 s | 23.5, 20.6, 20.3 s | 399, 392, 427 MB |
| A process unless proven | 24.9, 12.0, 14.5 s | 73.6, 29.5, 19.2 s | 21.7, 20.6, 20.5 s | 399, 416, 439 MB |
| A process for every driver, one run | 789 s | 823 s | 777 s | 1,268 MB in 9 processes |

A process costs 4.2 s of CPU time on that loaded machine, and 110 to 210 MB. The last row's jobs ended as fast as its drivers started. On a real night all 180 would wait
at once, in about 27 GB, and their jobs would not arrive together. The warehouse night, most of whose drivers now get a process, was not timed.

Hundreds of unproven drivers that wait for each other need that memory, and wait for it with a message. Only proven ones fit any client.

The new tests were run only with the fixes. The testers saw their scripts fail without them.
