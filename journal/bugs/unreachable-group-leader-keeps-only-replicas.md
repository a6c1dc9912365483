# unreachable-group-leader-keeps-only-replicas

- **Found by:** a tester (a model).
- **Showed as:** If members cannot connect to their group's leader, each new sanitized block has one replica, and no status shows it.
- **Cause:** `ReplicaPlanner` blames each fetching member and never the source, and then counts the leader's copy as replicated.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/unreachable-group-leader-keeps-only-replicas`, which is expected to fail.
