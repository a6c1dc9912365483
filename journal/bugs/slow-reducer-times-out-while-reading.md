# slow-reducer-times-out-while-reading

- **Found by** a tester, which is a model, in the part "merges".
- **Symptom** A reducer that read 100 values a second timed out.
- **Cause** Progress was recorded once in 4,096 records.
- **Fix** Each value that is read records progress, in both APIs and for combined groups.
- **Test** `OrderedGroupsTest.recordsProgressForEachValue`.
- **Cost** One thread-local lookup for each value.
