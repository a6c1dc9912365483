# aliased-key-members-change-partition

- **Found by:** an independent tester, a model, who read the earlier fixes.
- **Showed as:** With three reducers, keys whose two `Text` members start as one object (`Text b = a`) were in other part
  files than the reference's. So were keys whose `hashCode` tests `field == "ER"`.
- **Cause:** `LosslessFields` pairs statements by field name. It saw neither that `b.readFields` overwrites `a` in a copy,
  nor that a copy has other identities, or a member of another class.
- **Fix:** `DeserializedState` uses the points-to analysis: each location that the partitioner reads must be written by at
  most one site of `readFields`, and belong to that copy alone. Any `==` on a value, or on a member outside `equals`, counts
  too. A field whose class the job extends is not paired. Such jobs partition the mapper's own objects.
- **Test:** `ShuffleCodeTest.partitionsCopiesOnlyByMembersThatKeepTheirState`. Without the fix five of its six refusals
  failed; the static member was already refused.
- **Cost:** With several reducers, a key with a `Text` member maps inside if any class of the jar extends `Text`.
