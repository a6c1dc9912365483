# One driver's default resource reached another

**Found by** a tester (a model), whose part was reuse. The second driver's job ran with the first one's settings.

**Cause.** Hadoop keeps one list for the JVM.

**Fix.** That list gets numbered aliases, which each class loader resolves to its own resources (`DefaultResources`).
`setLoginUser` is still shared by a batch.

**Test.** `TaskEnvironmentTest`, on the cluster and on the reference. It was not run without the fix.

**Cost.** None.
