# A family of settings left under a read with a default

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** `weight.schizoaffective` left, although the diagnosis selected the setting.
- **Cause:** A suffix of one lower-case word was exempt, as if the dictionary held every word.
- **Fix:** The exemption is deleted. The reproducer of `setting-name-leaks-labeled-value.md` required such a family to leave as its control, so its set-up now fails.
- **Test:** `OperandExemptionsTest.familyOfSettingsLeavesOnlyIfAPublicFieldNamesIt`.
- **Cost:** See [the measurements](../unproven-exemptions.md).
