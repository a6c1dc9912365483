# exited-drivers-keep-their-heap

- **Found by:** an independent tester, a model (stress).
- **Showed as:** Drivers that exit within a `try` were never freed, and later ones ran out of heap.
- **Cause:** Their threads were parked, so that no handler would run.
- **Fix:** Each handler gets a bypass for the exit's error, so the main thread unwinds through the driver's methods and `ToolRunner`. Below another library's frame, in a method with a `synchronized` block, and in `explain` it is still parked.
- **Test:** `BatchTest.exitWithinHandlersEndsTheDriversThreadAndRunsNone`
- **Cost:** None.
