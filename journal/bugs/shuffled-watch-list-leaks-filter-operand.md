# A watch list in the shuffle left

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** `OPRQ7`, which `setup` emitted as a key beside the diagnoses' categories, left.
- **Cause:** A constant in a key was an operand only if it had five digits.
- **Fix:** Every text in a key is an operand if some key may be sensitive, unless it is concatenated with a field at a position that never holds one.
- **Test:** `OperandExemptionsTest.keyThatTheShuffleComparesWithASensitiveFieldStaysInside` and `watchListThatSetupEmitsStaysInside`.
- **Cost:** See [the measurements](../unproven-exemptions.md).
