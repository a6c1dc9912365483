# Lookup tables leave as sanitized text

**Problem.** A `setup` that read a file kept its mapper inside. In the clinic night that was 17 stages.

**Options.** Binding a looked-up value late would send no table, but covers only values that are emitted unchanged, and
moves a lookup for each row to the trusted pool. Serializing the mapper after `setup` would send whatever the original
file held. Chosen: the text of the file's sanitized copy leaves with the code, and `setup` runs on it. The planner runs
`setup` on both versions and requires equal state, so a mapper that keeps a path or a header stays inside.

**What failed.** Refusing every table with a withheld field. Real dictionaries match public tables by accident: one of
the clinic's 200 facility IDs, `F070`, was withheld, which kept seven jobs inside. A withheld value now defers the rows
that get it, and a withheld key defers the lookups that miss.

**Withdrawn.** The filler of a withheld field reached outputs in several ways, so such a table stays inside again; see
[the leads](leads-code-check.md).

**Limit.** The input split's path is a trap, and so is `MultipleOutputs` in a mapper. None of the clinic's mappers uses either.
