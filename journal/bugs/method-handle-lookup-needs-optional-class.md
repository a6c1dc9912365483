# method-handle-lookup-needs-optional-class

- **Found by:** a tester, a model.
- **Showed as:** A job failed with `NoClassDefFoundError` when it looked up a method of a class whose other method names an absent class.
- **Cause:** The new guard reflects on the handle, which loads the types of all members. It is a regression of that guard.
- **Fix:** The target then counts as unknown, and so as a change of a shared class. The list of a shared superclass's fields does the same.
- **Test:** `SharedStateRewriterTest.changeOfASharedClassIsReported`, which does not cover the fields. It was seen to fail without the fix.
- **Cost:** Such a job gets a process of its own.
