# long-error-message-breaks-connection

- **Found by:** a tester, which is a model; its part was consensus.
- **Symptom:** A refusal of over 8 KiB failed every call on its connection.
- **Cause:** gRPC sends the description in a trailer of limited size.
- **Fix:** Every server call shortens the middle of a long description (`StatusDescriptions`).
- **Tests:** `StatusDescriptionsTest`, `LastingFaultTest.longRefusalReachesItsCaller` (not run without the fix; the script fails on the released build).
- **Cost:** Long messages are cut.
