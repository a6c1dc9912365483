# A forced recovery lost files that had only been relabeled

**Found by** a tester (a model), by reading.

**Showed as.** One coordinator was down during a `relabel` and past the horizon. The others then lost their disks. After the forced
recovery the file had no replica, so the `relabel` could not be repeated either.

**Cause.** Collection kept a version with unchanged content only for the latest backup.

**Fix.** Before it moves the horizon, the leader records the last version if a configured coordinator lacks committed records. Until
all have caught up, that counts as a backup does. The lost `relabel` may still have dropped a dictionary segment; repeating it, as
the manual requires before `link open`, writes the segment again. A copy of an old disk is not protected, since no leader knows of it.

**Test.** `CatalogIncarnationTest.relabeledVersionLastsForACoordinatorThatMissedTheRelabeling` failed before the fix. It also checks
that the values are withheld after the repetition, and that the version is collected once all coordinators are up.

**Cost.** Data that is relabeled while a coordinator is down takes twice its space until that one returns or leaves the configuration.
A new catalog setting.
