# A backup of the secrets created an empty catalog

**Found by** reading, and confirmed by a tester (a model). The trusted hosts were installed again from a backup of `secrets`, without their data
volumes. They created a catalog, and the night's ingest sent a labeled name to the untrusted pool.

**Cause.** `deploy` wrote `format-catalog` into each coordinator's directory, so every copy of that directory held a new permission.

**Fix.** The permission is one file beside the authority's key, which the first `cluster status` consumes (`FormatRequest`). It names the inode and the creation time of
the authority's certificate, so a copy is void. An expiry would have left a window, and the untrusted pool's word could stop a cluster. A separate command would be
plainer, but the documented installation already ends with `cluster status`, and keeps working.

**Test.** `FormatRequestTest`, which failed when a copy was not void. `DeploymentTest` used to assert that added coordinators get the file, and now asserts that none has it.

**Cost.** A deployment whose directory was moved to another machine before the first start needs the file by hand. An earlier release's backup still has the files, and
a snapshot of the administrator's whole volume from before the first start still has the permission.
