# `purge` erased a path that it was not given

**Found by** a tester (a model), whose part was operation. `purge //staging/data/visits` erased `/data/visits`.

**Cause.** The argument's scheme and authority were dropped.

**Fix.** It takes the converter of the other commands, which refuses a URI and joins slashes.

**Test.** `PurgeCommandTest`. It was not run without the fix.

**Cost.** `purge cordon:///PATH` is now a usage error.
