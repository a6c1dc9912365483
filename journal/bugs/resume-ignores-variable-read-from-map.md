# resume-ignores-variable-read-from-map

- **Found by:** a tester, a model.
- **Showed as:** A resume skipped a driver after the variable that it reads by `System.getenv().getOrDefault` was corrected.
- **Cause:** That call counted as a read of the whole environment, which was not compared for a driver with an effect.
- **Fix:** The driver gets `ObservedVariables`, which records each lookup. Any other use of the map records the whole environment, which is now always compared.
- **Test:** `DriverCallsTest.lookupInTheMapOfVariablesIsAReadOfOneAndAnIterationAReadOfAll`.
- **Cost:** A driver with an effect that copies the environment is refused when any variable differs, other than those that the shell and the launcher set.
