# resume-ignores-local-cleanup-by-later-driver

- **Found by:** a tester, a model.
- **Showed as:** A later driver deleted a local inbox. A resume deleted the upload and emptied the output.
- **Cause:** A local file was consumed only if one call both read and removed it.
- **Fix:** A call records the local files that it reads. One that a later driver has removed or emptied is consumed.
- **Test:** In `ResumeChainTest`, `cleaned` failed without the fix.
- **Cost:** The resume fails that driver instead of skipping it, since its local files differ.
