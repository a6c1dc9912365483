# State that does not need whole splits

## Problem

A mapper with an override of `run`, a first-record flag or a cache, and any job with `MultipleInputs`, mapped whole
splits in the trusted pool. Mapping a whole split outside rarely helps them: see [first contact](first-contact.md).

## Decisions

| Case | Chosen | Rejected |
|---|---|---|
| Hadoop's loop in `run` | The class is converted when the jar is read, so every later stage sees a plain `map`. The sampled re-run also uses the converted class; only the reference does not. | Teaching the analysis and each driver about `run` |
| A first-record flag | Mappers start with the flag set, and the trusted pool maps each split's first record with it unset. If the untrusted pool mapped that row, the block is mapped again. | Sending split boundaries with each task |
| A split that starts in a block's last line | The next block's task reads the previous block, once for each split. | Storing each block's last line offset |
| A cache | It is left out of the state, and the mapper is recreated for each block, so that it cannot grow for a whole job. | |
| `MultipleInputs` | The block's column count selects the mapper, so tasks carry nothing new. | A mapper index in each task, which would also cover tables of equal width |

In the five report sets, converting `run` gained at least two jobs and the flags at least one; the cache rule's own gain
is not known, and the sets have no `MultipleInputs`. None of these was timed.
