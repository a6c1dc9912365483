# quoted-names-after-spaces-refuse-file

- **Found by:** a tester (a model), once.
- **Showed as:** Ingest refused the header `"id", "name"`, which `RowInputFormat` reads. By reading: under `default: public`, an
  `optional` sensitive column of such a header was not recognized, and so was public.
- **Cause:** A quote opens a field only at its first byte, so the second name kept its quotes.
- **Fix:** `Policy.normalizeName` drops enclosing quotes. A record with such quotes stays inside as malformed, as before, and
  is now also read without the spaces, so that its values are labeled by column.
- **Test:** `HeaderEvidenceTest.readsQuotedNamesAfterSpaces`, seen to fail without the fix.
- **Cost:** None measured.
- **Not covered:** A quoted name after a space that contains the delimiter.
