# Forced empty coordinators outvoted the one with the catalog

**Found by** a developer (a model), by reading, and independently by a tester (a model).

**Showed as.** Four of five real coordinators were lost, and three were replaced. The replacements were forced before the
survivor. All four were `UP` with an empty catalog.

**Cause.** A forced member had no floor, also towards members that answered it.

**Fix.** Forcing only makes the members that answer sufficient, provided that one has a log. The floor is the best log that
the member has heard of since its start, and does not fall while the operator restarts its holder.

**Test.** `RestartGuardTest.forcedMembersElectNoLogBehindOneThatAnsweredThem` and `forcedMembersWithEmptyDisksCreateNoCatalog`
failed before the fix. `RecoveryProcedureTest` runs the procedure with five.

**Cost.** If the holder of the best log is lost during the procedure, the others must be forced again.
