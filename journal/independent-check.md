# Independent check of the promises

The fault tests were written by the engine's authors, with the engine's own jobs and reference. This check was made from
the requirements and the docs alone, through the `cordon` command. The source was read only to locate a finding, and in
the second round to aim new jobs at the changes since fd651db.

## Method

The harness is not in the repository. It shares no code, job, data or seed with it. Each run has its own seed.

- **Data.** Seeded CSV tables of up to 730,000 rows, one with a gzip file. Every labeled value is a canary: three
  sensitive columns, row labels on a key, a number and a note, `*` rows, and copies of names and IDs in notes. There are
  also blank, malformed and multi-line records.
- **Jobs.** 35 kinds (25 in the first round), among them groupings that merge outside, one-reducer jobs with many keys,
  order-dependent reducers, Commons CSV, opencsv, `MultipleInputs`, a stateful mapper, a job with no reducer, and mappers
  that log, throw or hold a labeled value. One batch has ten text jobs, two of which change a result that others share.
  Another has eight jobs that group by the same labeled column.
- **Clients.** Nine to twelve at once. They replace two datasets, run jobs and batches under all placements, kill and resume
  batches, overwrite a file and an output, read those, and fetch outputs that are still being written. The second round
  added two: one replaces a batch's input and resumes it twice; one purges a table that shares labeled values with
  another, and then ingests notes that quote them. Each records its command, times, exit status and digests.
- **Verifier.** A separate Python script computes every output file's bytes from the seed.

| Promise | Check |
|---|---|
| P1 | No canary in any untrusted node's decoded files, raw files, log, or heap dump with dead objects. A public marker must be found. |
| P2 | Each output and its counters equal those of one whole input version that was current during the command. |
| P3 | An output is absent or complete, changes only by a resume on replaced input, and is still there at the end. Reads are never stale and never go backwards. |
| P4 | No valid job fails or stays running, and jobs finish while the pool is lost. |
| P5 | Every report has both byte counts, positive if rows ran outside. Their sum is at most the link emulator's count. |
| Docs, under faults | Row counts add up; no job runs twice; an outage is exit status 3; held data and `trusted` jobs send nothing; each block outside and each ingest has an audit record; every node recovers. A resume gives the new input's output. After a purge, shared values stay withheld, and the purged table's own may leave. |
| Docs, on an idle cluster | 25 checks: refused and skipped ingests, equal blocks for other withheld values, an untidy file, `pool suspend`, `link close`, no commit with one trusted worker, `job kill`, no quorum, a value labeled while its block waits, `release`, `relabel`, `purge`. |

**The check can fail.** The verifier reports each of nine mutations of a real record, such as a changed, dropped or
stale file, rows counted twice and zero link bytes. The search finds the canaries that a wrong policy lets out.

In the first round, a further 88 jobs probed edge cases of rewriting and decomposition on untidy Unicode data. They were compared with
`--reference`, not with Python, and ran without faults.

## Runs

Local runs had 4 + 4 workers. Their faults were kills, pauses, and old and empty disks of each kind of node, kills of all
nodes of a kind or pool, and link cuts.

| Machines | Commit | Faults | Jobs compared | Acknowledged writes | Reads | Wrong, lost or leaked |
|---|---|---|---|---|---|---|
| One | about 9a6f8c7 | 4 | 120 | 47 | 49 | 0 |
| One | about d43f508 | 28 | 487 | 146 | 135 | 0 |
| One | 07402dc | 12 | 359 | 112 | 100 | One audit record (finding 3) |
| One | fd651db | 26 | 402 | 133 | 110 | 0 |
| 7 + 30, and a client | fd651db | 12 | 572 | 166 | 137 | 0 |
| One (second round from here) | f8f8ba1 | 0 (finding 5) | 61 | 33 | 21 | 0 |
| 7 + 30, and a client | b0e5f15 | 11 | 900 | 175 | 141 | 0 |
| One | 9eaeead | 26 | 318 | 149 | 114 | 0 |
| One | fcfee88 | 14 | 190 | 80 | 59 | 0 |
| 7 + 30, and a client | fcfee88 | 11 | 695 | 143 | 124 | 0 |
| One | a6516e6 | 10 | 96 | 64 | 49 | 0 |
| One | 6a1e16f | 8 | 101 | 58 | 39 | 0 |

**No run used the final code, fb5ff93.** Three fixes to the engine followed fcfee88, the last commit on separate machines:

| Commit | Fix | Checked |
|---|---|---|
| a6516e6 | A state probe is answered as unavailable after the Raft log has closed | One machine, briefly |
| 6a1e16f | A driver's file operations wait out a failover | One machine, briefly; that run's faults did not include the loss of all coordinators |
| fb5ff93 | A driver waits for two trusted workers to store its files | No |

Exit status 3 during an outage is documented, and is no finding. Two batches on fcfee88 and one on a6516e6 ended so,
when the whole trusted pool was restarted.

The runs on separate machines were installed from the archives by the deployment guide, with the default 5 coordinators
and 2 gateways on the trusted hosts, and no AOT caches. In the second round a trusted host had two cores and an untrusted
host one, and each run had these faults:

- six partitions: three inside the trusted pool, two of them one-way; the link, both ways and one way; and one inside
  the untrusted pool;
- three power losses of all trusted hosts, each about a second after an acknowledged ingest or job, and one of an
  untrusted host;
- the destruction of a host with a coordinator, a gateway and a worker, before the last power loss.

At least 45 s without a partition or power loss followed each of those in the trusted pool, and the destruction, so that
a stall would show. At the end no block was under-replicated.

| 7 + 30 | b0e5f15 | fcfee88 |
|---|---|---|
| Jobs that mapped rows outside; that were reduced by key range | 440; 165 | 321; 147 |
| Purges | 16 | 14 |
| From a heal until every pending command had ended | 4 to 10 s | 5 to 8 s |
| From the destruction until then | 14 s | 18 s |
| From a restart of all trusted hosts until then | 35 to 40 s | 22 to 32 s |
| Longest time in which no job command ended, faults included | 26 s | 36 s |

The last row's times span a power loss. In the one such restart whose logs were read, the coordinators needed 13 s to
start, and some plans then waited for a worker to load the dictionary.

On fcfee88, a block waited behind a closed link while a later ingest labeled its values, twice, once with a power loss before
the link opened. Neither block left. The checks on an idle cluster pass on fcfee88. The 88 edge cases equaled the
reference under all three placements on three builds of the first round.

## Findings

1. **Fixed: the code check took a combiner's layout for data.** The layout of one sum, `0 0 1 0`, normalizes to `0010`.
   With that labeled value, every such job stayed inside: only 15 of the 88 edge cases ran outside.
2. **Fixed: a replacement could fail a submission.** When `ingest --replace` committed between a driver's listing and
   its submission, the job was refused, which hit 13 jobs. `batch --resume` after a replacement failed on the earlier
   output, which hit 5. In the second round either counts as a broken promise, and neither occurred.
3. **Fixed: an audit record was lost** after two of three coordinators lost their disks, although the third was up. The
   copies ran in the audited call's gRPC context, which is cancelled with the answer. A unit test shows that defect;
   that it caused this loss is inferred. No later run lost a record.
4. **Fixed: some jobs stalled on separate machines while others ran.** Their outputs were exact. Each stall ended only
   after a later fault.
   - Four jobs, submitted 9 to 13 s after a power loss, took 51 to 59 s. They ended about 14 s into a one-way partition
     of two workers.
   - Nine jobs, submitted 5 to 29 s after that partition healed, stood for up to 115 s, through another partition and
     the destruction of a host, until the next power loss. So did a tiny job submitted 17 s after the destruction.

   Jobs that never use the untrusted pool were among them. The record points to one worker whose task threads were
   blocked from its restart on, and a deadlock with that effect was [reproduced and removed](silent-loss.md). The power
   loss dropped the nodes' logs, so that it caused these stalls is inferred. No job stalled in the second round.
5. **Fixed:** in the first run, `cluster status` showed a coordinator as `RECOVERING` for over two minutes after
   its log had caught up. The cluster and clients shared two overloaded cores, and on an overloaded core the command's first probe
   [does time out](silent-loss.md#a-healthy-coordinator-shown-as-recovering). It recurred on f8f8ba1, before the fix, and
   kept the harness from injecting any fault. No later run showed it.
6. **The deployment guide** did not say how an administrator gets the `cordon` command, name the untrusted archive in
   step 3, or say which steps replace a host. It now does.
7. **Documented: a power loss can reset the gateways' link totals.** After two power losses, `cluster status` showed 28.5 MB
   inbound, which is what the jobs since the second had reported. All reports together had 94.8 MB, so P5 held. The
   guide said that only the latest part can be lost, but `LinkMeter` never syncs its file.

## Not checked

- The decrypted link itself. Heaps were dumped only at the end, so a value that crossed and was collected would be missed.
- Binary encodings of a labeled number in a heap, and timing channels.
- The old API, `RowInputFormat`, Parquet, JSON Lines, chains of jobs, and more than one worker group.
- Full or corrupt disks, clock skew, certificates and membership changes, backup and restore.
- The systemd units and the SSH loop of the deployment guide: the machines had neither.
- Installing a replacement for the destroyed host.
- The accuracy of link counts on separate machines, which have no emulator to compare with. Locally only the upper bound
  is checked; the reports' inbound sum was 92% and 94% of the emulator's on 9eaeead and fcfee88, with gateway kills.
- Whether a submission in the second round met a replacement: the record does not show when splits were computed again.
- Whether the text jobs of a batch shared their rounds, and the grouping jobs their keys. Only outputs were compared.
- The 88 edge cases after fd651db, and any speed or scale.
