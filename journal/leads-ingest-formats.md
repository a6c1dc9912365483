# Leads about file formats

| Lead | Result |
|---|---|
| Valid rows with apostrophes or a final backslash lose dictionary values | Real, and fixed: `ExcludedValueTest`. The rows still stay inside. |
| A units row and a `,,,,,` row become data | Not changed. Both are valid records, and the reference reads them too. Their fields have the right columns. |
| `Source.openStoredFile` searches for the header again | Not a bug. The search depends only on the bytes and the policy, so it repeats its result for a file of this release. An earlier release may have guessed wrongly, and reusing its header would send the wrong columns again. Jobs still read such a file, the upgrade withdraws its blocks and goes on, and `relabel --policy` with the named key settles it. |
| LZ4 Parquet asks for a Maven dependency | Fixed: the error names the supported codecs. It has no test, and was checked with a file from pyarrow. |
| Parquet with a NUL in a value is "not text" | Fixed, and checked by hand with a file from pyarrow. |
| An extreme INT96 prints as year -294554 | Not changed. The years 1 and 9999 print correctly. So does the year 290000 in a file from pyarrow. The printed year is 2^64 microseconds before that, which suggests an overflow in the writer of the Parquet project's sample; it was not run again. |
| Files with empty data pages give 3 rows for pyarrow's 0 | Not a bug: the Parquet project describes those samples as having 3 rows. |

`AmbiguousFileTest` and `ExcludedValueTest` were run against the second release, where each method that existed then
failed; `neitherAYearNorARepeatedNameMakesTheHeaderARecord` and the two tests of appended and enclosed lines came later. The other new
tests use new classes, so only the reproducers were seen to fail without those fixes.

A cluster of the second release with a misread title, delimiter and second header, nested JSON and relabeled Parquet was
upgraded by hand: the blocks of all five files were withdrawn, and those of a sixth, ordinary one stayed. CI has no such fixture.

These variants of fixed bugs were checked with `ingest --dry-run`. A headerless semicolon file with decimal commas, and a title with two
listed names above nine columns, are refused. Empty gzip, bzip2 and zstd files have no rows. UTF-8 notes under `encoding: windows-1252`
are matched. Nested JSON values keep `common_values`, and keep `match_words` under a label with an unknown column.
