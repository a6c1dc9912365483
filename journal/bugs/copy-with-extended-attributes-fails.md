# copy-with-extended-attributes-fails

- **Found by:** a tester, a model.
- **Showed as:** `fs -cp -ptopax` and `fs -getfattr -d` gave "Fatal internal error", the former after its first file.
- **Cause:** The shell's file system did not implement `getXAttrs`.
- **Fix:** It returns no attributes.
- **Test:** A call in `HadoopUserTest`. Only a script on a cluster was seen to fail without the fix.
- **Cost:** None.
