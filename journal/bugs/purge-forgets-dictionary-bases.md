# A purge left the dictionary segments on which a collected version was based

**Found by** a tester (a model), by reading.

**Showed as.** A file was replaced and renamed, and its old path was purged. After its deletion and collection, a purge of the new
path left the first version's segment. This was shown on the catalog alone, with no cluster.

**Cause.** What remains of a collected version lacked its `dictionary_bases`.

**Fix.** It keeps them.

**Test.** `PurgeAndReplaceTest.purgeErasesTheDictionaryBasesOfACollectedVersion` failed before the fix.

**Cost.** Those hashes stay in the catalog until the purge.
