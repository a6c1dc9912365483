# merge-loses-holders-while-connecting

- **Found by:** a model, in [the run on 70 + 422 machines](../full-size-table.md).
- **Showed as:** a merge recomputed 399 partials of 15 live workers, without a fault.
- **Cause:** probably the 422 new connections of the merging worker, whose set-up counted toward each holder's timeout of 5 s. See [the evidence](../night-end.md#the-other-finds).
- **Fix:** the timeout of a holder's first answer starts again whenever another holder first answers.
- **Test:** `FragmentFetcherTest`, which was seen to fail without the restart. The large run was not repeated.
- **Cost:** a paused holder is given up 5 s after the last other holder's first answer, not 5 s after its own call.
