# reducer-filter-operand-leaves-in-combiner

Open. Found by a tester, which is a model. No fix has been tried. Its script is in `cordon-tests/src/test/open-bugs`. The tester's report:

- **Kind**: leak. **Promise**: L12 (the operand of a filter on a `sensitive` column leaves only as an alias).
- **Trigger**: plain use. The mapper emits (ward, diagnosis), and the reducer counts the values that satisfy `startsWith("OPRQ7")`.
- **Expected**: the operand stays inside, as it does when the mapper has the same filter too (the control).
- **Got**: the operand is in the untrusted worker's heap. It is a diagnosis prefix, not a whole dictionary value.
- **Cause** (from reading): `FilterSearch` and `InputFlow` search only the mapper's methods. `CodeCheck.redactCode` checks the derived combiner against the dictionary and the mappers' operands alone.
- **Same mistake elsewhere**: seen once: `value.toString().split(";")[0].equals(...)` in the reducer. A test of the key did not leave.
- **Repeats**: 3 of 3 heap dumps on one cluster, and on a second cluster with 10 blocks; control 0 of 3; bfbe6e28 3 of 3.
