# class-path-file-that-is-no-jar-fails-job

- **Found by:** an independent tester, a model (clients).
- **Showed as:** `-libjars hive-site.xml`, or a directory on the class path, failed the job.
- **Cause:** Every entry was uploaded as a jar.
- **Fix:** A file that is no zip is only a side file, and a directory of the cluster is packed as a jar.
- **Test:** `JobIdiomTest`, case `class-path`; seen to fail without the fix.
- **Cost:** None.
