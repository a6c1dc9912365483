# sibling-dataset-policy-is-inherited

- **Found by:** an independent tester, a model (labels).
- **Showed as:** After a dataset's last file was deleted, its next file got a sibling's `default: public`, and whole rows left.
- **Cause:** The search for a policy climbed to any ancestor with files.
- **Fix:** `InheritedPolicy` climbs only through partition directories, refuses each source whose dataset has no current file, and the command prints whose policy it used. A name such as `state=MA` is a partition only if the policy requires columns of a header.
- **Test:** `InheritedPolicyTest`
- **Cost:** A new directory that is not named like a partition needs `--policy`.
