# old-disk-readmits-revoked-key

- **Found by:** a tester, a model.
- **Symptom:** A revoked key worked again at a host that returned on an old disk. After a `deploy` from a restored `secrets` and a restart, it worked everywhere (`old-secrets-readmit-revoked-key`).
- **Cause:** Each node's only source was its own `revoked.txt`.
- **Fix:** `RevocationReplicator`: every trusted node polls every coordinator each second, and stores the union in a file that `deploy` never writes. A set that only grows needs no consensus. The catalog was rejected as its store, since a restore rolls that back and it needs a quorum. A node on an old disk accepts the key until its first poll is answered. The untrusted pool gets nothing.
- **Test:** `RevokedLeaderTest`.
- **Cost:** One small call a second from each trusted node to each coordinator.
