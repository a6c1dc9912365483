# purge-keeps-looked-up-paths

- **Found by:** a tester, a model.
- **Symptom:** A mapper tested `exists("/opt-out/" + mrn)`. After a confirmed purge of its input, every MRN was in the coordinators' snapshots.
- **Cause:** A purge kept a job's `path_states` and `job_ids_by_created_path`. Reading found another copy: the request history kept each rejection's text, such as that of a task's `delete` of an absent path.
- **Fix:** `PathRedactor` drops a dependent job's paths that never held data, and replaces those below a purged path by that path's tree, so that later purges still find the job. A purge erases all rejections' texts. A batch copies the paths to `/.cordon/runs`; the receipt lists that directory, since erasing it would let a resume repeat effects. Hashing the paths was rejected: an unkeyed hash of an MRN is guessable.
- **Test:** `PurgeAndReplaceTest`; `AccessControlTest` searches every byte of every node.
- **Cost:** A purge visits the at most 100,000 remembered requests. A later purge below the same path may list the outputs of a job that read only a sibling.
