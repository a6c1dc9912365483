# renamed-column-releases-erased-name

- **Found by:** a tester (a model).
- **Showed as:** After a purge, a reload that renames a column sends the erased name that the column withheld.
- **Cause:** `KeptFields` knows a field by its column's name.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/renamed-column-releases-erased-name`, which is expected to fail.
