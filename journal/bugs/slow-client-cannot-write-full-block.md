# A slow client could not write a full block

**Found by** a tester (a model), whose part was consensus. `fs -put` failed at 8 Mbit/s.

**Cause.** Each upload had a deadline of 30 s.

**Fix.** An upload follows flow control, and fails only after 30 s, plus its duration so far, without progress. No further
upload starts beside those that make progress.

**Test.** `ReplicaIntegrityTest.slowWriteThatMakesProgressSucceeds`.

**Cost.** None.
