# An oversized setting exhausted the leader's heap

**Found by** a tester (a model), once, with a setting of 300 MB.

**Cause.** Only the message limit of 512 MiB bounded a job's settings, of which the leader holds several copies.

**Fix.** `JobClient` refuses to submit or explain a job whose settings exceed [the limit](../../docs/jobs.md), and names the
largest. The check is in the client, since the leader would have to parse the message first.

**Test.** `JobRequestsTest.oversizedSettingsAreRefusedByName` failed before the fix.

**Cost.** Larger data needs a cache file.
