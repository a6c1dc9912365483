# combiner-ignores-class-initializer

**Open.** Found by an independent tester, a model, who read the fixes. No fix has been tried yet. `OpenBugTest` runs its script, and expects it to fail.

- **Kind** wrong answer
- **Promise** P2, X1, X4
- **Trigger** A rare value makes the reducer's loop initialize a class, whose initializer changes a static field of another class that the loop adds. Contrived. No fault.
- **Expected** `ER 1615`.
- **Got** `ER 3`.
- **Cause** Probably: the reducer analysis treats a static read as free of effects, so the field counts as constant within the loop, and repeats are moved before the initialization. Not traced in the source.
- **Same mistake elsewhere** Three mappers with the same trigger were right.
