# shared-pretty-printer-changes-other-job

- **Found by:** a tester (a model).
- **Showed as:** One job configured the default pretty printer of its `ObjectMapper`, and a later job wrote 32 lines for 8.
- **Cause:** That printer is a static field of Jackson, whose classes all jobs shared. The guards found only static setters, and a list of others.
- **Fix:** [Each task defines its own copy](../libraries-for-each-task.md) of the libraries with such state, on workers and in the reference.
- **Test:** `ReusableClassesTest` changes three defaults of two libraries, one by reflection. `StaticStateTest` and `DeclaredLibrariesTest` cover a reducer and a declared mapper.
- **Cost:** See the linked entry.
