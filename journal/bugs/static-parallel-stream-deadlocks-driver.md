# static-parallel-stream-deadlocks-driver

- **Found by:** a tester, a model.
- **Showed as:** A driver hung whose static initializer filtered a parallel stream with `Files::isReadable`.
- **Cause:** A regression of [another fix](connection-pool-repeats-driver-inserts.md): the bridge is a method of the class under initialization.
- **Fix:** A class with an initializer and a parallel stream gets bridges only for references that may discard a file. Those can still deadlock.
- **Test:** None; only the tester's script.
- **Cost:** Its other references count as unverifiable reads.
