# purge-keeps-values-of-base-version

- **Found by:** a tester, a model.
- **Symptom:** A reload removed a patient, the table was moved, and its former path was purged. The purge was confirmed, but the dictionary still matched the name.
- **Cause:** A reloaded file stores only the entries that its bases lack, so a purge kept a base's segments whole.
- **Fix:** `PurgedBases` derives from the catalog which bases have no version left, so an interrupted purge needs no record. `purge` and `purge --status` scan the files that depend on them again, and one change then detaches those files and erases the segments. A dependent version that is itself replaced or deleted may have no data to scan, and erasing its base would unlabel its patients; the receipt names it. Not covered: one content at two paths under two policies shares one directory of segments.
- **Test:** `DictionaryChangeTest`.
- **Cost:** One more pass over the catalog for each `purge` command, and a scan of the dependent files, which exist only after a rename.
