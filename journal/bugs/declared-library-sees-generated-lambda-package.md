# declared-library-sees-generated-lambda-package

- **Found by:** a tester (a model), by reading.
- **Showed as:** A declared library that printed the package of a job's lambda got a generated name in the untrusted pool.
- **Cause:** A lambda's class is named after the class that creates it, and only the classes of the objects that a library gets kept their names.
- **Fix:** In code that calls a declared library, each class that creates a lambda keeps its name. The code check reads those names, as it does every kept one.
- **Test:** `ClassNamesTest.declaredLibrarySeesThePackageOfALambda`.
- **Cost:** Those names now leave, and a labeled word in one keeps the mapper inside.
