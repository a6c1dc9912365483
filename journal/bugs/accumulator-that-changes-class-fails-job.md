# accumulator-that-changes-class-fails-job

- **Found by:** a developer (a model), in the combiner's differential test. It was not run on a cluster.
- **Showed as:** With `Number total = 0`, a loop that assigns `Double` sums threw a `ClassCastException` under the combiner.
- **Cause:** The analysis and the rewritten loop take the class of one content of a variable for that of all.
- **Fix:** There is no combiner if a call is bound to the class of the initial value and another class is assigned, or if a
  peeled first iteration changes the class.
- **Test:** NumberChangesItsClass in `reducers.txt`, whose reducer threw without the fix.
- **Cost:** Such a reducer gets ordered values.
