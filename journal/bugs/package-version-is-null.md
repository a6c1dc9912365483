# package-version-is-null

- **Found by:** a developer, a model, from a lead.
- **Showed as:** `getPackage().getImplementationVersion()` was null in tasks.
- **Cause:** The loaders that rewrite classes defined no packages.
- **Fix:** `PackageLoader` defines them from the jar's manifest, for tasks, drivers and the reference.
- **Test:** `TaskEnvironmentTest.reducerSeesTheFilesOfEarlierTasksAndTheVersionOfItsJar`; the case `version` failed without the fix.
- **Cost:** A loader opens the jar once for each package.
