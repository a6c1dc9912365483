# combiner-skips-callbacks-of-lookups

- **Found by:** a developer, a model, who checked the library rules against the libraries.
- **Showed as:** Reducers got a combiner although their loops run job code through a library: a lookup in a `TreeSet` whose
  comparator keeps state, or in the key set of the job's own map; printing a list of job objects. A `printf` that throws for
  some values was skipped too. These were seen as verdicts, not on a cluster.
- **Cause:** Reads of a collection of unknown class, and all printing, were modeled as having no effect and no exception.
- **Fix:** Such a read has a model only if the reducer's classes create no collection of their own or of an unlisted class,
  and no sorted one with a comparator of their own. A collection that outlives the iteration cannot be printed in the loop. A
  `printf` may throw unless its constant format accepts its arguments' classes.
- **Test:** LookupCallsComparator, LookupInViewOfJobMap, PrintsListOfCountingObjects, ConcatenatesListOfCountingObjects and
  LogsWithWrongFormat in `reducers.txt`. Each failed without the fix.
  So did FormatsCountingObject, PrintsArrayOfCountingObjects and LogsListOfCountingObjects, for `String.format`, arrays and loggers.
- **Cost:** None among the benchmark's, the clinic's and the report sets' reducers.
