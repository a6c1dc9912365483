# gateway-cut-from-workers-keeps-its-groups

- **Found by:** a tester (a model), on a real cluster.
- **Showed as:** A gateway that reached no trusted worker kept its groups, so nothing uploaded and `ingest --wait` never
  returned, beside a healthy gateway. A gateway with a read-only disk also showed as `UP`.
- **Cause:** A session with the leader was the only sign of health.
- **Fix:** Gateways and trusted workers call each other every second. A gateway's heartbeat counts the workers that are
  silent in either direction, and reports a probe of its disk. One whose disk fails, or that reaches fewer workers than
  another for 10 s, is `RECOVERING`, and its groups move (`GatewayHealth`). Counting failed uploads was rejected: one block
  without a replica would move groups back and forth.
- **Test:** `PartialPartitionTest`, the three subclasses of `LastingDiskFaults`, and
  `PoolStateTest.movesGroupOfGatewayWithLastingFault`. Without the fix, `ReadOnlyDiskTest` timed out for the gateway, which
  stayed `UP`. The others were not run without it; the tester's script showed the partition.
- **Cost:** Two small calls a second for each pair of gateway and worker. One worker that a gateway cannot reach moves all
  its groups.
