# connection-pool-repeats-driver-inserts

- **Found by:** a tester, a model.
- **Showed as:** A resume repeated the inserts of a succeeded driver that used HikariCP.
- **Cause:** `System.getProperties`, and a reference such as `Files::isRegularFile`, counted as reads that cannot be verified.
- **Fix:** The first records the JVM's `-D` options, and the second gets a bridge that shows its operands.
- **Test:** In `ResumeChainTest`, `inspected` failed without the fix.
- **Cost:** None.
