# Listed names and a failure's text left in settings

- **Found by.** A tester, a model, whose part was earlier suspicions.
- **Symptom.** A driver put directory names, or a failed job's message, in the next job's setting.
- **Cause.** Only an opened file and fetched counters counted as data that the driver had read.
- **Fix.** `DriverKnowledge` also counts a failed job, a listing or glob, and a test of any path that is not an argument, an
  output or deleted afterwards.
- **Test.** `DriverKnowledgeTest`, and the kinds `after-listing`, `after-lookup` and `after-failure` of `LeakTest`. Neither
  was run without the fix.
- **Cost.** After a listing, a mapper that reads a setting which the driver itself set stays inside.
