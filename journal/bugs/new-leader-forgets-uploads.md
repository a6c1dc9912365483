# A new coordinator leader forgets its predecessor's uploads

- **Found by** a developer (a model), by reading. It was not reproduced on a cluster.
- **Symptom.** After a change of leader, a command that withdraws a block could return while a worker could still store that
  block from what the network held.
- **Cause.** The open uploads are the leader's soft state. A new leader waited only for the gateways to reset their connections.
- **Fix.** The command also waits until every untrusted worker follows an epoch of the new term, or every gateway reports that it
  has abandoned no upload for 20 s, or for the 23 s in which the earlier sessions and their epochs time out. A gateway counts
  its own start as an abandonment.
- **Test.** `PoolWithdrawalTest.uploadsOfAnEarlierTermArePendingUntilNoWorkerCanStoreThem`. It reads a new field, so it cannot
  run on the earlier code.
- **Cost.** If an untrusted worker is unreachable, an ingest or a purge waits for up to 23 s after a restart, or after a failover during
  an upload. Two new fields, neither of which crosses the link.
