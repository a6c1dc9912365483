# stalled-worker-disk-hangs-ingest

- **Found by:** a tester (a model), on a real cluster.
- **Showed as:** With one of three trusted disks frozen, every ingest hung, although the worker was `RECOVERING`.
- **Cause:** The worker still admitted calls, whose handlers blocked. Their timeout is 10 minutes.
- **Fix:** While its disk is stalled, a worker refuses new calls and ends open ones with `UNAVAILABLE`, for every service
  but that of its blobs (`Transport.setAvailabilityCheck`). Callers already repeat those elsewhere. Choosing workers by
  their state in the client would have missed calls that were already open.
- **Test:** `StalledDiskTest`, for the trusted worker, whose ingest starts before the stall is detected. It was not run
  without the fix; the tester's script showed the bug.
- **Cost:** A stall of over 8 s discards the calls in progress on that worker.
