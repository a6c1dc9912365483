# A purge missed running jobs

**Found by** a tester (a model), whose part was operation. One had the path as a side file and one read a derived
output. Both kept the value in their counters.

**Cause.** Only pinned inputs refused a purge, and only ended jobs were redacted.

**Fix.** A purge is refused while any job that it would redact runs. A driver that runs during a purge records no
failure message.

**Test.** `PurgeAndReplaceTest`. It was not run without the fix.

**Cost.** More purges wait for jobs. Log records carry their format, so that older ones replay under the old rules.
