# A lost jar was never uploaded again

**Found by** a tester (a model), whose part was consensus. Every job of that jar waited for a day.

**Cause.** A catalog entry was taken as proof that the content is readable.

**Fix.** The client uploads a jar or side file again unless two workers confirm each of its blobs.

**Test.** `ReplicaIntegrityTest.jobReadsAnIntactReplicaAndUploadsALostJarAgain`.

**Cost.** One round of questions for each upload path and 10 s; half a second while a holder is silent.
