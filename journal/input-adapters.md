# One interface for each side of an input format

A block's delimiter was also its format: -2 meant JSON tokens and -1 a block that no mapper may use, and 29 files tested it. The three map paths
tested for `RowInputFormat` in a dozen places, and each had its own line reader. Every further format would have added a case to all of them.

| Question | Interface | Implementations |
|---|---|---|
| How does a file become a table? | `RecordDecoder` in the loader | Parquet, ORC, Avro; see [typed tables](typed-tables.md) |
| How do a block's fields relate to its records' bytes? | The sealed `RecordLayout` | Delimited, JSON members, opaque |
| What does the mapper get for a row, and for bytes that are no row? | `InputAdapter`, with `RowRecord` and `FragmentReader` | Lines, `RowInputFormat` |

One interface for all three was rejected: the untrusted worker must not link against a decoder of originals, and the pairs are not one to one. One Parquet table
serves three input formats, and `TextInputFormat` reads two layouts.

A typed table needs no layout of its own, since it is delimited text. The stored bytes and the mappers' results are unchanged, as
`DifferentialMappingTest` and `MapperIdiomsTest` confirm. The cost of the added interface calls was not measured.

Still outside the interfaces: the symbolic models test `BlockShape.isJson`, and the planner's conditions for each format are in `BlockSlicing` and `RowInputs`. A typed
file with several splits is mapped by block only where [the splits cannot matter](record-stand-ins.md#several-splits).
