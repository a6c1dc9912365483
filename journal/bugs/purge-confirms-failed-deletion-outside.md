# Purge confirms failed deletion outside

- **Found by** a tester, which is a model; its part was operator's tools.
- **Symptom.** A purge's receipt named an untrusted worker whose read-only disk still held the block.
- **Cause.** `BlockStore` reported a removal although the deletion had failed.
- **Fix.** It reports a removal once the file is gone, and repeats the deletion every second. Withdrawals use the same
  call.
- **Test.** `BlockRemovalTest`.
- **Cost.** The worker's whole group is listed as pending meanwhile.
