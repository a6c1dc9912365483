# A try-with-resources hid another handler of errors

- **Found by:** a tester (a model), by reading. No wrong output was seen.
- **Showed as:** A mapper whose method had both a resource and a `catch (Throwable e)` shared its loader, so it could catch the `NoClassDefFoundError` that follows a trap in a static initializer.
- **Cause:** `TrappedCode` skipped each method that calls `addSuppressed`.
- **Fix:** It skips only the handlers that close a resource and throw again, or add a suppressed exception.
- **Test:** `TrappedCodeTest`. Its three handlers failed it without the fix.
- **Cost:** Such a mapper gets its own loader.
