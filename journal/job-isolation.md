# Isolating jobs in one process

## Problem

Hadoop gives each task a JVM. A night has about 50,000 pairs of job and block on two trusted cores, so neither a process
nor a class loader for each pair is affordable. Yet a job must see fresh static fields, and must not exit or hold the
worker. The choices below rest on these constraints and on tests; their alternatives were not timed.

## Decisions

**Stopping a loop.** `Thread.stop` no longer exists, so each backward jump calls a poll. Reading a volatile flag there
would stop the compiler from hoisting loads out of text loops. The poll instead compares the target of a
`MutableCallSite`, which compilers fold to a constant. Changing it deoptimizes all job code, so that happens only when a
cancelled task is still running after 300 ms. A loop inside a library has no poll; its thread is abandoned and replaced.

**Static fields.** A task gets a new class loader unless the classes that it reaches have only constant static fields.
Hadoop's constructor and comparator caches hold classes strongly, so they are purged after each such task.

**Caught faults.** Job code often catches `IOException` and continues. A failed read from the cluster would then give a
wrong answer, so the task's file system aborts the attempt before it throws.

**Stateful mappers over columns.** Placeholders are reused every second row, which exposes one that is kept for the
next row but not one that is kept for longer. Mappers with state therefore use a second rewrite, which materializes
whatever a field or a lambda keeps and substitutes no library class. After any failure the split runs unmodified.

**Subprocesses.** A thread that reads a subprocess's pipe ignores interrupts, and the subprocess outlived its job. The
rewrite now passes each result of `ProcessBuilder.start`, `startPipeline` and `Runtime.exec` to the execution, which
kills it and its descendants on a cancellation or at the job's end. It misses a process that library code or a method
reference starts, and one whose parent has already exited.
