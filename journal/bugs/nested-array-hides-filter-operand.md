# nested-array-hides-filter-operand

- **Found by:** a tester (a model), in heap dumps of an untrusted worker. It breaks L12, also on bfbe6e28.
- **Showed as:** An operand left if the sensitive field passed through a two-dimensional array, a wrapped `StringWriter`, an
  exception's message or the reused input `Text`.
- **Cause:** `InputFlow` lost the field in each of them.
- **Fix:** A multidimensional array holds itself, and a wrapped writer or stream holds its wrapper. An exception's message, and
  the input after a write to it, may be any column.
- **Test:** `FilterPrecisionTest.operandStaysInsideIfARareRowMovesTheSensitiveField`, cases 11 to 14, which failed without the
  fix.
- **Cost:** A constant that is compared with an exception's message is an operand. `lost-offloading.md` lists the measured jobs.
