# A worker's unit blocked exports to `file:`

**Found by** a tester (a model), whose part was the operator's tools. Every listed root was read-only.

**Cause.** `ProtectSystem=strict`, `ProtectHome` and `PrivateTmp`.

**Fix.** A trusted worker's unit has `ProtectSystem=full` alone. An unwritable target is still reported with exit status
3.

**Test.** `DeploymentTest.onlyATrustedWorkersUnitLeavesExternalRootsAccessible`. It was not run without the fix.

**Cost.** Only file permissions confine a trusted worker outside `/usr` and `/etc`.
