# unwritable-worker-shown-up

- **Found by:** a model, by reading.
- **Showed as:** Workers with full or read-only disks were `UP`, as were gateways that all reached no trusted worker.
- **Cause:** Only a stall changed a worker's state, and a gateway was only compared with the others.
- **Fix:** Workers of both pools and gateways report the fault, and are shown as `RECOVERING` with its cause. Such a worker keeps serving its blocks, and `cluster start` does not wait for it. An untrusted worker runs `DiskMonitor` too, and its heartbeats carry the result. A first attempt failed because `MemberConnection` discarded heartbeats.
- **Test:** `LastingDiskFaults` now checks the state of every node; before the fix, `ReadOnlyDiskTest` timed out for both kinds of worker. `PoolStateTest.gatewaysThatAllReachNoWorkerAreRecoveringAndKeepTheirGroups` failed before it too.
- **Cost:** A few status fields, none toward the untrusted pool. Each untrusted worker syncs 8 KiB a second.
