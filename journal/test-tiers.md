# Two tiers of tests

## The problem

CI took 36 minutes on 32 cores, against a goal of 20. The guess was a few long cluster tests. A log with timestamps showed three causes:

| Cause | Evidence |
|---|---|
| Maven tests a module only after its dependencies' tests | The first cluster test started after 11.5 minutes, and the load average was 3 to 10 until then |
| The tests' commands and nodes started without AOT caches | A cluster has eight JVMs, and a test runs dozens of commands. It also hid the bugs of classes that come from a cache. |
| The longest classes started in the file system's order | `RepeatedTaskTest` began after 9 of 16.5 minutes, and took 7.6 |

## Options

| Option | Verdict |
|---|---|
| `surefire:test` for all modules after one build | Maven 3.8 resolves a module's jar only within the session that packaged it, and keeps the dependency order anyway |
| Installing the modules, and then testing each | It leaves the build's jars in the shared local repository |
| **A second build, in a copy, for the cluster tests** | Chosen. It costs one compilation. A first build downloads the dependencies, since two Maven processes may corrupt one download. |

The cluster tier creates the AOT caches, runs 12 classes at once instead of 8, and orders them by recorded times. The unit tier runs four classes of a module at once.

## What failed

- Setting Surefire's `skip` in the POM overrode `maven.test.skip`, so `bin/package` ran stale test classes for several minutes.

## Measurements

All on a machine that other builds shared, one run each. With the caches alone, CI took 28 minutes, of which the cluster tests took 16.5.
With both tiers it took 22 minutes at a load average above 100, and the unit tier alone took 8 minutes at a load average of 35 to 50.
