# aliased-key-members-change-partition

**Open.** Found by an independent tester, a model, who read the fixes. No fix has been tried yet. `OpenBugTest` runs its script, and expects it to fail.

- **Kind** wrong answer
- **Promise** P2, X1, X5
- **Trigger** A key's two `Text` members start as the same object (`Text b = a`), and the mapper replaces both; three reducers. Contrived. No fault.
- **Expected** The reference's part files.
- **Got** Keys are in other part files.
- **Cause** `LosslessFields` accepts the pair `a.write` / `a.readFields` without knowing that a later `b.readFields` changes the same object. The copy is partitioned.
- **Same mistake elsewhere** Observed: a `hashCode` that tests `field == "ER"` on a `writeUTF` field; the copy loses the identity.
