# large-block-moves-back-and-forth

- **Found by:** a tester, a model, by reading.
- **Showed as:** On four workers with one blob of 100 MB, the plan moves it to the empty worker, whose source is then the empty one.
- **Cause:** `ReplicaBalance` took a block of any size once a deficit was due.
- **Fix:** A block moves only if it is smaller than the gap between the two workers, so each move lowers the sum of the squared loads.
- **Test:** `ReplicaBalanceTest`, seen to fail without the fix.
- **Cost:** None.
