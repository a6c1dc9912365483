# refused-trusted-worker-shown-up

- **Found by:** a developer (a model), from a lead.
- **Showed as:** By reading: a trusted worker of another release got no tasks, but was `UP`.
- **Cause:** Only its task session carried the protocol version, and its state comes from the heartbeats of its storage.
- **Fix:** Those carry the version too. The leader makes such a worker `RECOVERING`, with the reason.
- **Test:** `OtherReleaseTest`, with a stand-in for the worker. It was not run without the fix.
- **Cost:** Such a worker is no target of replica repairs.
