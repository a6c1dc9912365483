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
