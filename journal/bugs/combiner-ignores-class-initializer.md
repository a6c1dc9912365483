# combiner-ignores-class-initializer

- **Found by:** an independent tester, a model, who read the earlier fixes.
- **Showed as:** A rare value made the loop initialize a class, whose initializer changes a static field that the loop adds.
  The sum was 3 instead of 1615.
- **Cause:** The paths do not execute static initializers, so the field counted as constant within the loop. An initializer
  could also read an accumulator, change a field that was assigned before the loop, or fail into a handler.
- **Fix:** `ClassInitializers` accepts an initializer only if all that it reaches uses its own class's fields, constants and
  listed library methods. There is no combiner if the loop may trigger any other, or if a handler may catch an initializer's
  failure.
- **Test:** InitializerChangesAddend, InitializerReadsAccumulator, InitializerChangesFactorBeforeLoop and
  CatchesFailedInitializer in `reducers.txt`. Each got a combiner without the fix. InitializesClassInLoop now expects no
  combiner.
- **Cost:** A loop that uses a class with an initializer, such as an enum, within `catch (Throwable e)` gets ordered values.
