# maximum-of-variable-arguments-gets-no-combiner

- **Found by:** a developer (a model), while comparing the clinic night with bfbe6e28. No release has it.
- **Showed as:** `address = ObjectUtils.max(address, text)` in one branch of the loop got no combiner.
- **Cause:** The store of the accumulator in the array of variable arguments counted as an `ArrayStoreException` that depends on
  earlier values.
- **Fix:** `LoopRecording` proves the store of a local from the classes of all its contents. The earlier rule trusted the class
  of the initial value, and so missed a store that throws.
- **Test:** MaximumOfVariableArguments and StoresLaterValueOfAnotherClass in `reducers.txt` failed without the fix.
- **Cost:** The two clinic jobs that regain their combiner test a join tag in it, so they now map inside.
