# avro-union-order-changes-class

- **Found by:** a tester (a model).
- **Showed as:** A later file with the branches of a union in another order sent the text of the sensitive branch.
- **Cause:** A branch is named by its position, and nothing compared the types of two files.
- **Fix:** `PositionalFields` compares the types at the positions that a policy names, also Hive's `_col` columns, with those of every published file of that policy, and `DatasetCheck` refuses a difference before the publication.
  Giving all branches their strictest class would have ended a documented use, and names by type would have renamed the columns that jobs read.
- **Test:** `WithheldFieldTest.aPolicyNamesAUnionsBranchByItsType`.
  What is new there failed without the fix.
- **Cost:** An ingest under such a policy lists the tables of the whole catalog, without blocks. A branch that gains a member needs a new policy.
- **Not covered:** The first file of a policy defines the positions. Two `_col` columns of one type that change places are not noticed, as in a CSV file without a header.
