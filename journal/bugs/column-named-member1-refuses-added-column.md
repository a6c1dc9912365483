# column-named-member1-refuses-added-column

- **Found by:** a tester (a model).
- **Showed as:** If a policy names plain columns such as `member1`, a later file that adds one is refused.
- **Cause:** `PositionalFields` takes them for a union's branches. It is a regression of that check.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/column-named-member1-refuses-added-column`, which is expected to fail.
