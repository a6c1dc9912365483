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
- **Open again.** On f25cd51d the script failed once in a run of all cases (one block), and then in 23 of 32 runs, eight at a
  time. Likely cause, from reading: the command waits for the gateway's reset, but not for the group's leader to receive
  `cancel_upload_number`, which crosses the same congested link; a block whose bytes the link already holds can arrive first.
  No fix has been tried. One to try: the leader acknowledges the cancellation, and the command waits for that. The script is
  not an expected-to-fail test, because it passes in some runs.
