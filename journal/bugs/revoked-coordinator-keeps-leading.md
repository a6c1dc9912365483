# A revoked coordinator kept leading

**Found by** a tester (a model), whose part was operation. Every other service refused it, so commands failed.

**Cause.** The Raft port checked the list only at a handshake.

**Fix.** `RevocationFilter` checks each Raft request.

**Test.** `RevokedLeaderTest`. It was not run without the fix.

**Cost.** One `stat` for each Raft request.
