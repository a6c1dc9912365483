# Upgrade blocked by compressed file

- **Found by** a tester, which is a model; its part was operation.
- **Symptom.** One file that the reader now refuses failed the upgrade, and with it every ingest.
- **Cause.** The first step let the refusal end the upgrade.
- **Fix.** A step that fails is repeated without the files that are refused or have lost a block. They keep their
  earlier entries, and their blocks are withdrawn. While a trusted worker is down, a missing block still fails the
  upgrade, with the file's name, since the block may return.
- **Test.** `DictionaryChangeTest.anUpgradeWithdrawsTheBlocksOfAFileThatItCannotRead`, and the lost block in
  `ReleasedClusterTest`'s second directory.
- **Cost.** The values of such a file are matched only as the earlier release derived them.
