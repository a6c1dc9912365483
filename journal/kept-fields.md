# What stays withheld

## Problem

A file's new version was sanitized against the dictionary alone. That let more leave than the old version had in two ways: a purge had taken
a name from the dictionary, or a withdrawn column came back less its one labeled field, which tells the pool what was labeled.

## Options

None was timed. They were compared by what they leave open.

| Option | Why not |
|---|---|
| Keep the purged hashes | They have no key, so the purge would erase nothing. It is the only option that also covers new files. |
| At the purge, search all withheld fields for the purged values, and keep the entries that occur | A purge of one file would read the whole cluster. |
| Record each file's matching entries when it is sanitized | Files of earlier releases have no such record, and a purge cannot be told from a policy's correction without reading all records. |
| Warn | The name still leaves. |
| **Carry the old version's withheld fields over** | Chosen. It needs only the old blocks, so it covers existing files. |

## Design

- `KeptFields` knows a field by the hash of its record, or of its subject and text. The text alone would turn one labeled `Flu` into all of them.
- It applies only if a purge has removed dictionary segments since the file was sanitized, or if a reload replaces a file with withdrawals. `has_kept_fields` and
  `has_purged_fields` pass the condition on, but only while some field has no other reason, so most files leave this state at their next version.
- Such a purge gives the dictionary a new version, so that a running relabel starts over.
- A `release` sanitizes only a file that was never released, or that precedes the upgrade. Any other keeps its blocks and withdrawals, and the catalog starts a search for later labels. After a restore it therefore writes no block.

## What it leaves

- A new file, an edited note, or a file that is deleted and ingested again is matched only against what is still labeled. No design can do more once the hashes are erased.
- For a file that precedes a purge, an allowed word releases only the fields that are just that word, and another table's corrected policy releases none.
- A reload that is sanitized against a label before any search has withdrawn the column still differs from the pool's copy in that field alone, as a relabel does.
- A reload of a file that precedes a purge makes its withdrawn columns permanent too, until the file is deleted and ingested again.
- The keys take 32 to 64 bytes for each kept field of one file, on the heap of the process that reads it.
