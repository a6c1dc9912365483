# task-environment-drops-variables

- **Found by:** a tester, a model.
- **Showed as:** A task saw neither `HADOOP_SITE_CODE` nor `PATH` of `mapreduce.map.env`, and `$PWD` stayed text.
- **Cause:** `JvmOptions` dropped whole families of names, so that a site's `HADOOP_MAPRED_HOME` would not give every job a process of its own. The reference shared that code.
- **Fix:** A job's process gets every variable but `CLASSPATH`, expanded. Only the choice of a process skips the installation's names, unless the job's classes or settings name them. The reference lets `/bin/sh` export the variables, as YARN does.
- **Test:** `JvmOptionsTest`, `TaskEnvironmentTest.taskHasTheProcessOfHadoop`. No test was run without the fix.
- **Cost:** A job that names such a variable, or that loads a native library under a library path, runs in its own process.
