# matcher-bounds-reuse-stale-blocks

- **Found by:** an independent tester, a model, who read the earlier fixes.
- **Showed as:** `setup` derived a `Matcher`'s `useAnchoringBounds` from the date. The run for a second date reused the first
  one's blocks.
- **Cause:** `SetupState` described a matcher and a `DateTimeFormatter` by `toString`, and any Writable by its bytes. Each
  omits state that listed methods show.
- **Fix:** A matcher's description has its options and the positions of its groups, and a formatter's has a formatted sample.
  The Writables that hold others are described by their elements. Any other Writable, and a formatter that cannot print the
  sample, makes the state undescribable.
- **Test:** `SetupStateTest`. All seven cases failed without the fix.
- **Cost:** None known.
