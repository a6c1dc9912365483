# A task's unclosed stream stopped all collection

**Found by** a tester (a model), whose part was storage. A deleted file was still on the disks after 18 minutes.

**Cause.** The stream's lease was renewed until a full garbage collection.

**Fix.** A task's streams take no lease, since the running job holds the horizon itself. A driver's open stream still holds
it, as any client's does.

**Test.** `JobLeaseTest`.

**Cost.** None.
