# An ingest omitted entries that it could not read

**Found by** a tester (a model), whose part was clients. A dangling link or an undecodable name gave exit status 0 with
a file missing, which `--prune` then deleted.

**Cause.** Hadoop's local listing drops each entry whose status it cannot read.

**Fix.** The listing is compared with the directory's real entries (`ExternalSources.checkListing`), and nodes run in
`C.UTF-8`.

**Test.** `SourceListingTest`. It was not run without the fix.

**Cost.** A second listing of each local directory.
