# A restore left the dictionary unreadable

**Found by** a tester (a model), whose part was operation. Every ingest failed, since a merge after the backup had erased the
merged file that the backup names.

**Cause.** Nothing rebuilt the merged file from the segments.

**Fix.** After a recovery the leader asks the workers for the dictionary's blobs, and links every segment again if one is
gone (`DictionaryCheck`). A segment is dropped, as purged, only when every worker lacks it and at most one has a new disk.
The first version dropped all segments when the workers' disks were absent; a test with no workers showed that.

**Test.** `CatalogIncarnationTest.nothingOfTheLostHistoryIsUsedAndIngestWorks` (a merge and a purge after the backup), and
`segmentsOnAbsentDisksStayInTheDictionary`.

**Cost.** The next ingest merges the whole dictionary. Workers store `blobs/bound_millis`.
