# A new log segment's name was not synced

**Found by** a tester (a model), whose part was storage. An acknowledged file was gone after a simulated power loss of all
coordinators.

**Cause.** Ratis syncs only a segment's content.

**Fix.** `LogDirectory` syncs the directory after each change: before a follower answers, before a record is applied, and
before a purge is confirmed.

**Test.** `CoordinatorFaultTest.segmentNameIsSyncedOnAMajorityBeforeTheAcknowledgement`.

**Cost.** One directory listing for each record and reply, and one fsync for each segment.
