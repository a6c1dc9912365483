# Link close succeeds without confirmation

- **Found by** a tester, which is a model; its part was the link.
- **Symptom.** `link close` succeeded while a paused gateway's sockets went on sending blocks.
- **Cause.** A session's timeout counted as a confirmation, and so did a new leader's empty state.
- **Fix.** Each configured gateway must have a session of this term without attachments, or its machine must refuse a
  connection to its port. Otherwise the command, and `pool suspend`, fails and names it.
- **Test.** `InFlightLabelTest.aCloseFailsWhileAGatewayWithAGroupIsPaused` and `PoolWithdrawalTest`. Neither was run on
  the earlier code, on which the script failed.
- **Cost.** The command fails while a gateway's machine is off or cut off, although the change holds.
