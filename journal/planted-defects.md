# Planted defects

## Problem

`HistoryCheckerTest` plants defects in histories, which shows that the rules work but not that a defect in the engine
reaches the history. So the engine itself was patched, with each defect behind a value of the variable `PLANT`. The patch
is not in the sources. Chaos runs used `bench chaos --rows 4000`, with `--jobs 8 --faults 12 --seed 1` unless stated.

| `PLANT` | Defect | Check | Result |
|---|---|---|---|
| `leak` | A repeated upload sends the original rows | Chaos, `--jobs 4 --faults 1 --seed 5` | P1 no leak: 782 canaries on two nodes |
| `twice` | One block's partial is added twice | Chaos | P2 exact output: 2 reads |
| `copy` | A worker's write is acknowledged at one copy | Chaos | P3 durable: 55 reads |
| `stale` | Any coordinator answers reads from its own state | Chaos | P3 no stale read: 94 reads; 85 jobs failed |
| `vote` | A member votes from an old or empty disk | `CoordinatorRecoveryTest` | Both cases fail; the acknowledged path is not found |
| `fence` | Silent coordinators are not fenced | `CoordinatorGroupTest` | The wiped member never catches up |
| `sync` | Blobs are not synced | `PowerLossTest` | The committed output has no intact replica |

## What the leak showed

The chaos checker missed it three times. Seed 1 repeats no upload. In two other nights the original rows did cross the
link, but the worker refused them by their hash and printed them to `System.err`, which it discards. They were found
only once the refusal logged them. So a chaos night proves nothing about bytes that cross the link and are not kept.
Only `LeakTest` searches link frames, and it was not run against this defect.

## The patch

```diff
--- SanitizedBlockService.findSanitizedBytes
+ if (isPlanted("leak") && requests.add(block.getBlobId(), 1) == 1) {
+     return blobStore.mapBlob(block).map(blob -> OriginalBlock.open(blob).readBytes());
+ }
--- Outbound.Block
- if (!SanitizedBlock.computeId(content.asReadOnlyByteBufferList()).equals(sanitizedId)) {
+ if (!isPlanted("leak") && !SanitizedBlock.computeId(content.asReadOnlyByteBufferList()).equals(sanitizedId)) {
--- BlockStore.writeBlock
- throw new IOException("The received block does not match its hash");
+ throw new IOException("The received block does not match its hash: " + content.toStringUtf8());
--- BlockMapping.mapSlice, after addPartial
+ if (isPlanted("twice") && sliceIndex == 3) {
+     writer.openBuffer(runtime.getShuffle()).addPartial(sliceIndex, partial, new EmissionBatch());
+ }
--- Replication
- MINIMUM_REPLICA_COUNT = 2;
+ MINIMUM_REPLICA_COUNT = isPlanted("copy") ? 1 : 2;
--- ReplicatedWrite
- new ArrayDeque<>(candidates);
+ new ArrayDeque<>(isPlanted("copy") && transport.getConfig().id().startsWith("trusted") ? List.of() : candidates);
--- ReplicatedCatalog.read
+ if (isPlanted("stale")) {
+     return CompletableFuture.supplyAsync(() -> stateMachine.readLocally(query));
+ }
--- RaftMessageFilter
- return guard.allowsLeader(leaderId, term);
+ return isPlanted("vote") || guard.allowsLeader(leaderId, term);
- return guard.allowsVote(candidateId, candidate, vote.getPreVote());
+ return isPlanted("vote") || guard.allowsVote(candidateId, candidate, vote.getPreVote());
--- TermFences.allowsTerm
- return fence == null || term > fence.term;
+ return isPlanted("fence") || fence == null || term > fence.term;
--- DurableFiles.writeFile
- channel.force(false);
+ if (!isPlanted("sync") || !target.toString().contains("blobs/data")) channel.force(false);
```

`isPlanted(name)` abbreviates `name.equals(System.getenv("PLANT"))`.

One run of `PowerLossTest` with this patch ended with status 1 and no message, while it stopped its coordinators. Five
further runs did not. The log ends just after the leader's transport had closed. Its scheduler thread was never stopped,
and ends the workers' sessions when it loses the leadership; a write after the event loops have shut down throws, and an
exception on that thread halts the JVM with status 1. A coordinator now stops its scheduler first. The cause was found by
reading, and the exit was not reproduced. Only coordinators inside a test close their transport.
