# Independent check of the promises

The fault tests were written by the engine's authors, with the engine's own jobs and reference. This check was made from
the requirements and the docs alone, through the `cordon` command. The source was read only to locate a finding.

## Method

The harness is not in the repository. It shares no code, job, data or seed with it.

- **Data.** Seeded CSV tables of 50,000 to 730,000 rows, one with a gzip file. Every labeled value is a canary: three
  sensitive columns, row labels on a key, a number and a note, `*` rows, and copies of names and IDs in notes. There are
  also blank, malformed and multi-line records.
- **Jobs.** 25 kinds, among them groupings that merge outside, one-reducer jobs with many keys, order-dependent
  reducers, six text jobs in one batch, Commons CSV, opencsv, `MultipleInputs`, a stateful mapper, a job with no reducer,
  and mappers that log, throw or hold a labeled value.
- **Clients.** Nine or ten at once. They replace two datasets, run jobs and batches under all placements, kill and resume
  batches, overwrite a file and an output, read those, and fetch outputs that are still being written. Each records
  its command, times, exit status and digests.
- **Verifier.** A separate Python script computes every output file's bytes from the seed.

| Promise | Check |
|---|---|
| P1 | No canary in any untrusted node's decoded files, raw files, log, or heap dump with dead objects. A public marker must be found. |
| P2 | Each output and its counters equal those of one whole input version that was current during the command. |
| P3 | An output is absent or complete, never changes, and is still there at the end. Reads are never stale and never go backwards. |
| P4 | No valid job fails or stays running, and jobs finish while the pool is lost. |
| P5 | Every report has both byte counts, positive if rows ran outside. Their sum is at most the link emulator's count. |
| Docs, under faults | Row counts add up; no job runs twice; an outage is exit status 3; held data and `trusted` jobs send nothing; each block outside and each ingest has an audit record; every node recovers. |
| Docs, on an idle cluster | 23 checks: refused and skipped ingests, equal blocks for other withheld values, an untidy file, `pool suspend`, `link close`, no commit with one trusted worker, `job kill`, no quorum, `release`, `relabel`, `purge`. |

**The check can fail.** The verifier reports each of eight mutations of a real record, such as a changed, dropped or
stale file, rows counted twice and zero link bytes. The search finds the canaries that a wrong policy lets out.

A further 88 jobs probe edge cases of rewriting and decomposition on untidy Unicode data. They are compared with
`--reference`, not with Python, and run without faults.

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

The last run was installed from the archives by the deployment guide, with the default 5 coordinators and 2 gateways on
the trusted hosts, and no AOT caches. Its faults:

- seven partitions: four inside the trusted pool, two of them one-way; the link, both ways and one way; and one inside
  the untrusted pool;
- three power losses of all trusted hosts, each less than a second after an acknowledged ingest or job, and one of an
  untrusted host;
- the destruction of a host with a coordinator, a gateway and a worker, before the last power loss.

Of its jobs, 231 mapped rows outside and 132 were reduced by key range. At the end no block was under-replicated.

The 88 edge cases equal the reference under all three placements on three builds, and one at a time on fd651db. The
checks on an idle cluster pass on about 53bb96c.

## Findings

1. **Fixed: the code check took a combiner's layout for data.** The layout of one sum, `0 0 1 0`, normalizes to `0010`.
   With that labeled value, every such job stayed inside: only 15 of the 88 edge cases ran outside.
2. **Documented: a replacement can fail a submission.** When `ingest --replace` commits between a driver's listing and
   its submission, the job is refused. This hit two batches, 13 jobs. Running a driver again by itself could repeat its
   side effects. Likewise, `batch --resume` after a replacement fails on the earlier output, which hit 5 jobs.
3. **Fixed: an audit record was lost** after two of three coordinators lost their disks, although the third was up. The
   copies ran in the audited call's gRPC context, which is cancelled with the answer. A unit test shows that defect;
   that it caused this loss is inferred. The two later runs lost no record.
4. **Fixed: some jobs stalled on separate machines while others ran.** Their outputs were exact. Each stall ended only
   after a later fault.
   - Four jobs, submitted 9 to 13 s after a power loss, took 51 to 59 s. They ended about 14 s into a one-way partition
     of two workers.
   - Nine jobs, submitted 5 to 29 s after that partition healed, stood for up to 115 s, through another partition and
     the destruction of a host, until the next power loss. So did a tiny job submitted 17 s after the destruction.

   Jobs that never use the untrusted pool were among them. The record points to one worker whose task threads were
   blocked from its restart on, and a deadlock with that effect was [reproduced and removed](silent-loss.md). The power
   loss dropped the nodes' logs, so that it caused these stalls is inferred.
5. **Fixed:** in the first run, `cluster status` showed a coordinator as `RECOVERING` for over two minutes after
   its log had caught up. The cluster and clients shared two overloaded cores, and on an overloaded core the command's first probe
   [does time out](silent-loss.md#a-healthy-coordinator-shown-as-recovering).
6. **The deployment guide** did not say how an administrator gets the `cordon` command, name the untrusted archive in
   step 3, or say which steps replace a host. It now does.

## Not checked

- The decrypted link itself. Heaps were dumped only at the end, so a value that crossed and was collected would be missed.
- Binary encodings of a labeled number in a heap, and timing channels.
- The old API, `RowInputFormat`, Parquet, JSON Lines, chains of jobs, and more than one worker group.
- Full or corrupt disks, clock skew, certificates and membership changes, backup and restore.
- The systemd units and the SSH loop of the deployment guide: the machines had neither.
- Installing a replacement for the destroyed host.
- Any speed or scale, and any commit after fd651db.
