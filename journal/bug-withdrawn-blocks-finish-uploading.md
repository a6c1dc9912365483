# Withdrawn blocks finish uploading

- **Found by** a tester, which is a model; its part was earlier suspicions.
- **Symptom.** Blocks were stored outside up to 25 s after the ingest that withdrew them had returned.
- **Cause.** A cancelled upload went on draining from the socket's buffers.
- **Fix.** The gateway resets the connection and confirms that, the group's leader discards what the network still
  delivers, and the command waits for the confirmation. An upload that outlasts any change of the dictionary by 1 s is
  cancelled and searched again. Bytes that had left the gateway's machine still cross; the audit log counts their block
  as sent. On a fast link, where members take uploads too, only the leader discards.
- **Test.** `InFlightLabelTest.aBlockThatIsCrossingWhenItsValueIsLabeledIsNeverStored` and `PoolWithdrawalTest`. Neither
  was run on the earlier code, on which the script failed.
- **Cost.** On a slow link, each ingest that adds values restarts the uploads in flight. New messages between
  coordinator, gateway and group.
