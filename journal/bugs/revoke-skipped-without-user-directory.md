# `deploy --revoke` revoked nothing

**Found by** a tester (a model), whose part was operation. The user's directory had been moved away, and the old
certificates still read data.

**Cause.** A missing directory counted as a new holder.

**Fix.** `issued.txt` decides, and now records each role.

**Test.** `MovedDirectoryTest`. It was not run without the fix.

**Cost.** `issued.txt` has a third field. A user with no directory and no recorded role is reissued once.
