# orc-timestamps-differ-from-own-reader

- **Found by:** a tester (a model); the missing zone by reading.
- **Showed as:** A time before 1970 with a fraction, as Arrow writes it, was one second early, and the job succeeded where Hadoop's fails. A stripe without a writer's zone was read in the zone of the ingest, and not in the job's.
- **Cause:** ORC's C++ writer stores negative nanoseconds, which the decoder added to a second that was already rounded down. Without a zone, ORC takes the JVM's.
- **Fix:** The table has the right second. The decoder first reads only the file's timestamp columns and stripe footers, and marks the table if it finds either case. A job that includes a timestamp column of such a table uses its own reader. A mark on the entry would not do, since the real reader fails even if the mapper never reads the column.
- **Test:** `TypedSourceTest`, with a file that Arrow 25 wrote and with a stripe without a zone, and `DifferentialOrcTest.negativeNanosecondsLeaveTheFailureToTheOwnReader`.
- **Cost:** An ingest decodes the timestamp columns twice. As with a null map key, a sensitive value can decide whether a job leaves; the mark itself stays inside and has a constant length.
