# Forced recovery ignored a retired voter

**Found by** a tester (a model), whose part was operation. Two of three coordinators ran, and elected nobody.

**Cause.** The log named two voters, and only a leader readmits one.

**Fix.** A forced start makes the configured coordinators the voters (`RaftStorageRepair.overrideVoters`). No log entry is
changed.

**Test.** `CoordinatorFaultTest.forcedRecoveryGivesARetiredVoterItsVoteBack`.

**Cost.** None.
