# current-key-fails-in-empty-partition

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** `getCurrentKey` in `cleanup` of an empty partition failed the job.
- **Cause** The groups required a key and a value.
- **Fix** Both are null when Hadoop's are. A helper class that reads through the context prevents the combiner, and the iterator's messages are Hadoop's, on the reference too.
- **Test** `OrderedGroupsTest.hasACurrentKeyWhenHadoopHasOne`; CurrentValueInHelper in `reducers.txt`.
- **Cost** None.
