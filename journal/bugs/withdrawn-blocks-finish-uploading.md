# Withdrawn blocks finish uploading

- **Found by** a tester, which is a model; its part was earlier suspicions.
- **Symptom.** Blocks were stored outside up to 25 s after the ingest that withdrew them had returned. After a first fix,
  one block still was, in 23 of 32 runs.
- **Cause.** A cancelled upload went on draining from the socket's buffers. The first fix reset the connection and told the
  group's leader to discard the upload. But the reset also failed the other uploads on that connection, and the gateway
  forgot a failed upload: when its block was withdrawn next, nothing was cancelled, and the network delivered it. The
  gateway's log named the late block as ended with `UNAVAILABLE`. By reading, there were three more gaps: nothing waited for
  the leader to receive a cancellation, other members never received it, and a broken attachment counted as sending nothing.
- **Fix.** The gateway cancels each upload that is withdrawn or fails. The leader passes that to every member, and
  acknowledges when the live ones have. Only then does the gateway report the upload as ended, which the command waits for.
  After an attachment breaks, its uploads are pending until its members follow a later epoch, or for the 20 s in which they
  time out. An upload that outlasts any change of the dictionary by 1 s is cancelled and searched again.
- **What remains.** Bytes that had left the gateway's machine still cross; the audit log counts their block as sent. A change of
  the coordinator leader has [its own fix](new-leader-forgets-uploads.md).
- **Test.** `GroupUploadsTest.anUploadThatSharesAResetConnectionIsCancelledTooAndReportedAfterTheAcknowledgement`,
  `UploadFenceTest`, `PoolWithdrawalTest` and `InFlightLabelTest.aBlockThatIsCrossingWhenItsValueIsLabeledIsNeverStored`.
  The first and third fail without their parts of the fix. The script then passed 16 of 16 runs, four at a time, where 2 of 4 had failed.
- **Cost.** On a slow link, each ingest that adds values restarts the uploads in flight, and waits one more round trip. After
  the link broke or was closed during an upload, it waits up to 20 s. New messages between coordinator, gateway and group.
