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

- `KeptFields` knows a field by its text, unless the old version also showed that: one labeled `Flu` must not withhold all of them, which would tell the pool what is labeled.
  Such a field, and a short one, is known by the hash of its record, or of its subject and text.
- It applies only if a purge has removed dictionary segments since the file was sanitized, or if a reload replaces a file with withdrawals. `has_kept_fields` and
  `has_purged_fields` pass the condition on, but only while some field has no other reason, so most files leave this state at their next version.
- Such a purge gives the dictionary a new version, so that a running relabel starts over.
- A `release` sanitizes only a file that was never released, or that precedes the upgrade. Any other keeps its blocks and withdrawals, and the catalog starts a search for later labels. After a restore it therefore writes no block.

## Comparing a reload

A reload may be sanitized against a label before any search has withdrawn the column, as when both come in one command. None of these options was timed either.

| Option | Why not |
|---|---|
| Wait for the search of the old version | It costs as much as labeling wherever the index is missing, and a held file is not searched. |
| Treat every column with a match as withdrawn | Most blocks of notes have one. |
| **Look for the new version's matching fields in the old one** | Chosen. It needs no dictionary, and reads only the changed blocks and the columns that have a match. |

`MatchedFields` holds the hashes of the fields that the dictionary withheld, with the subject's if the match depends on that. If an old block showed one, the file is sanitized
once more, with that column of that block kept. An old block that is unreadable must not prevent its own repair, so each column with a match is then withheld from the whole file.

## Rows that move to another file

An export of several parts is split anew each time, and Spark names its parts anew. The keys of all earlier files do not fit a worker, and reading all of them for each new file is quadratic.
So `MovedRows` has the workers label the replaced and pruned blocks again, and shares only the keys of the fields that this no longer withholds, and of the columns that are withdrawn or
now show a label. Those are few, and above a limit their columns are withheld whole. The text alone is a key only for a table without a subject, after a purge, since no task knows whether another file showed it.

A file that keeps fields is checked before the sanitizing. Any other is checked after it, and only in the blocks that have changed, so a correction of one row costs one block. If that finds a field, the command sanitizes again.

## What it leaves

- A record whose fields cannot be assigned to columns is recognized only by its bytes, and only in its own file.
- A new file, an edited note, or a file that is deleted and ingested again is matched only against what is still labeled. No design can do more once the hashes are erased.
- For a file that precedes a purge, an allowed word releases only the fields that are just that word, and another table's corrected policy releases none.
- A reload that adds the labeled value to the record that shows it differs from the pool's copy in that field alone, if the field is `public`.
- A reload of a file that precedes a purge makes its withdrawn columns permanent too, until the file is deleted and ingested again.
- The keys take 32 to 64 bytes for each kept field of one file, on the heap of the process that reads it.
