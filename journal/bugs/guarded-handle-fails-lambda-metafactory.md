# guarded-handle-fails-lambda-metafactory

- **Found by:** a tester, a model.
- **Showed as:** A task that passed a handle of `File.delete` to `LambdaMetafactory` failed with "not direct or cannot be cracked".
- **Cause:** [A guarded handle](retry-repeats-reflective-write.md) is an adapter.
- **Fix:** `GuardedHandles` replaces both metafactories, `revealDirect` and `reflectAs` in job code. The lambda invokes the guarded handle, so each call is still checked.
- **Test:** Three new cases of `ExternalWriteTest.appendIsAWriteOutsideThePrivateDirectories` failed without the fix. The tester's script passes.
- **Not covered:** serialization of such a lambda.
