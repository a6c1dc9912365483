# The job's own reader decides

The developer was a model.

## The problem

A job over Avro, ORC or Parquet maps blocks with stand-ins of the library's classes. Its "unmodified" classes had them too, both as the fallback and as the other side of the
first block's comparison. So [a stand-in's error](bugs/stand-in-strings-have-other-identity.md) was never found, and where the rewrite was right, the stand-in overruled it.

## The choice

- A failure of the rewritten mapper, or a mapper that is not rewritten, restarts the job by split. The unmodified variant with stand-ins remains only in comparisons, where it can reject a result but never gives one.
- The first block is compared with the job's own classes, which read the original file through the job's own input format. The reader stops after as many records as the block's result counts, or must end by itself if the file has one block.
- A later block cannot be found in the original file without reading all before it, so the random comparisons of untrusted workers keep the stand-ins.
- A `ChainMapper` does too: Hadoop's runs its stages in threads, for which the job would need a process of its own.

Copying each reader's rules for sharing strings was rejected. Parquet's depend on whether a page has a dictionary, which the table does not keep.

## The whole first block

No [sample](sampled-comparison.md) is as strong as the whole comparison: a defect may show in any one row, and a sample of a fraction of the rows finds it with that probability. So the sample is deleted,
with the second rewritten pass that it needed.

## Cost

One run each, with `--placement untrusted`, on 4 cores that other tests also used, at a load average above 100. Every output was exact, and the same rows ran outside.
The new build had no ahead-of-time caches and bbf7751b had them, so the differences are too large by an unknown part. The jobs' own CPU time is less affected than that of the processes.

| Night | Build | Jobs' trusted CPU | Trusted processes' CPU | Makespan |
|---|---|---|---|---|
| 12 of the wide jobs, 4,000 rows | bbf7751b | 4.7 s | 21.1 s | 13.4 s |
| | Whole block | 7.0 s | 33.5 s | 18.5 s |
| 5 warehouse jobs, of which 4 have stand-ins, 20,000 encounters | bbf7751b | 31.3 s | 112.1 s | 45.0 s |
| | Whole block, own reader | 37.7 s | 132.6 s | 44.3 s |

The cost is fixed for each job: about 0.2 CPU-seconds for text, and up to 2 where a worker loads a real reader. For all 180 wide jobs, the [earlier, alternated runs](sampled-comparison.md#independent-test)
give 18 to 36 CPU-seconds. One task has all comparisons of a first block, so that time is again a floor under the makespan of a large pool. No full-size night was run.
