# retained-line-visible-in-cleanup

- **Found by:** A tester, which is a model, in the part "reducers".
- **Symptom:** `cleanup` saw the last line in a retained `Text`, which Hadoop has cleared by then.
- **Cause:** Mapping a split from columns omits the record reader's last call.
- **Fix:** The key and the line expire before `cleanup`, so reading one runs the split unmodified.
- **Test:** `RewrittenCodeTest`.
- **Cost:** None for other mappers.
