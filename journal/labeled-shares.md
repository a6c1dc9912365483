# Withheld shares under the third matching rules

`cordon bench generate --rows 100000 --seed 1`, each profile labeled against the values of all its tables. The shares are of
the fields outside `sensitive` columns, and of the rows that lose such a field.

| Table | Fields, bfbe6e28 | Fields, now | Rows, bfbe6e28 | Rows, now |
|---|---|---|---|---|
| narrow | 1.701% | 1.705% | 30.26% | 30.26% |
| wide | 1.524% | 1.609% | 94.82% | 94.82% |
| clinic claims | 0.540% | 0.540% | 8.10% | 8.10% |
| clinic encounters | 1.412% | 1.412% | 25.37% | 25.37% |
| clinic lab_results | 0.143% | 0.143% | 1.86% | 1.86% |
| clinic medications | 0.144% | 0.144% | 2.02% | 2.02% |
| clinic notes | 20.000% | 20.000% | 100% | 100% |
| clinic patients | 11.800% | 11.800% | 82.11% | 82.11% |

The other tables lose nothing, before or after. The wide profile's notes are withheld for an own value in 6.4% of the rows,
against 3.9%, because short labeled numbers now count.

The later rules for lost letters, literals, lists, instants and JSON keys changed no figure of `ingest --dry-run` on any table of
the three profiles, at 20,000 rows and with each table labeled against its own values. That was compared before a last change
that labels fewer JSON keys. The generated data has few such spellings, so this says little about real exports.

## With items at any punctuation

Seed 1; 100,000 narrow rows, 50,000 wide ones, and 20,000 encounters of the clinic with real names and notes. Each profile was
labeled in one process against the values of all its tables. The shares are of the fields outside `sensitive` columns.

| Table | bfbe6e28 | 43dbb215, before the change | After |
|---|---|---|---|
| narrow | 1.701% | 1.705% | 1.705% |
| wide | 1.527% | 1.611% | 1.611% |
| clinic claims | 0.378% | 0.378% | 0.379% |
| clinic diagnoses | 0.046% | 0.046% | 0.046% |
| clinic encounters | 0.860% | 0.860% | 0.860% |
| clinic facilities | 0.100% | 0.100% | 0.100% |
| clinic lab_results | 0.142% | 0.142% | 0.142% |
| clinic medications | 0.161% | 0.161% | 0.161% |
| clinic notes | 20.045% | 20.045% | 20.045% |
| clinic patients | 11.751% | 11.751% | 11.751% |
| Dictionary entries, clinic | 401,702 | 401,738 | 513,886 |
| CPU seconds, clinic | 4.1 | 7.0 | 11.0 |
| CPU seconds, wide | 11.3 | 15.2 | 15.1 |

The times are of one run each, for collecting and labeling, on a loaded machine. With the clinic's notes made `sensitive`, so
that real prose is cut into items, no other table's share rose by more than 0.001 points. The clinic's notes were all withheld
already, so these figures cannot show how many more free-text fields the parts of labeled values withhold.

## With every object key, and more kinds of item

`ingest --dry-run` printed the same figures before and after for the encounters of the narrow and wide profiles and for every
clinic table, at 20,000 rows and with each table labeled against its own values.

A generated table of 100,000 subjects had a sensitive address object with four keys, and a relative's name as a key in every tenth
row. Two of its ten stock notes had the word `city` or `state`. Each time is of one dry run on a loaded machine, before the change for items.

| | Before | After |
|---|---|---|
| Withheld notes | 0.0% | 19.8% |
| Withheld fields of a public column | 0.0% | 0.0% |
| CPU seconds, CSV | 12.5 | 15.5 |
| CPU seconds, JSON Lines | 6.7 | 10.4 |

## With maps that have no brackets

`ingest --dry-run` again printed the same figures before and after for the encounters of the narrow and wide profiles and for every
clinic table, at 20,000 rows with real names and notes.

Generated tables of 50,000 subjects had one sensitive column, a public date, and the sentences of 43 ACI-Bench notes as a `scan`
column. The public column lost nothing more. Each time is of one dry run on a loaded machine.

| Sensitive column | Withheld notes, before | After | CPU seconds, before | After |
|---|---|---|---|---|
| 44 other whole notes | 0.1% | 0.1% | 5.2 | 5.2 |
| Each line of those notes | 51.2% | 51.8% | 4.5 | 5.4 |
| Timestamps | 0.0% | 0.0% | 8.5 | 9.0 |
| MAC addresses, and URLs that end in `&Type=Knee` | 8.3% | 10.4% | 14.3 | 21.0 |
| `city=Salem;unit=412;mrn=48213977` | 0.0% | 0.0% | 18.7 | 23.8 |
| The same, with one of 2,000 common surnames as a key in every tenth row | 0.5% | 14.6% | 19.4 | 26.4 |
| Those maps as `"city"=>"Salem"` | 0.0% | 14.2% | 15.7 | 21.4 |
| Those maps as JSON | 14.5% | 14.5% | 10.5 | 10.3 |

The surnames include Weeks, Stone and May. `Knee` entered the dictionary from a few URLs in which `=2509` decodes to a tab.
