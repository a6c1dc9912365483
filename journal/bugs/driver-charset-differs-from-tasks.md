# A driver's charset differed from its tasks'

**Found by** a tester (a model), whose part was earlier suspicions. A filter on `Zürich` matched nothing.

**Cause.** The launcher fixed UTF-8.

**Fix.** It takes the cluster's charset for commands that run drivers.

**Test.** `LauncherTest`. It was not run without the fix.

**Cost.** A driver on a cluster with another charset reads local files in that charset.
