# full-pool-disks-flood-link

- **Found by:** a tester, which is a model; its part was the link.
- **Symptom:** A full group was attached again and again, and each time got more blocks.
- **Cause:** A full leader ended the attachment, which cleared the backoff.
- **Fix:** The group stays attached, uploads go to members with room, and a full group keeps its backoff until an upload succeeds or a block is removed.
- **Tests:** `FullGroupTest` (failed with the fix disabled), `UploadRouterTest.fullLeaderIsSkippedUntilEveryMemberIsFull`.
- **Cost:** Space that an operator frees is noticed after up to 51 s.
