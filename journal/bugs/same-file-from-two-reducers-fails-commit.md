# One name from two reducers failed the commit

**Found by** a tester (a model), whose part was clients. The job failed after all its work.

**Cause.** The commit listed both.

**Fix.** The later task's file stays, among map tasks too.

**Test.** `TaskEnvironmentTest`. It was not run without the fix.

**Cost.** None.
