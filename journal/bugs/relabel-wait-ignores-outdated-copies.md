# Relabel wait ignores outdated copies

- **Found by** a tester, which is a model; its part was earlier suspicions.
- **Symptom.** `relabel --wait` said nothing of a paused worker that still stored an outdated block.
- **Cause.** It waited only for withdrawn blocks of current files. And a group reports a removal when it loses the
  holder, before it reports that loss.
- **Fix.** `--wait` also waits after a replacement, and a removal is pending until the group's next status. That also
  corrects the receipt of a purge.
- **Test.** `PoolWithdrawalTest.aRemovalIsPendingUntilTheGroupSaysWhichMembersItStillHas`. It does not compile against
  the earlier code, on which the script failed.
- **Cost.** None.
