# matcher-bounds-reuse-stale-blocks

**Open.** Found by an independent tester, a model, who read the fixes. No fix has been tried yet. `OpenBugTest` runs its script, and expects it to fail.

- **Kind** wrong answer
- **Promise** P2, U2, U3
- **Trigger** `setup` derives a reused `Matcher`'s `useAnchoringBounds` from a date setting; the job runs for two dates. Contrived. No fault.
- **Expected** In run 2: `true false 42558`, `true true 27418`.
- **Got** Most blocks have run 1's `false`.
- **Cause** `SetupState.replaceObject` describes a `Matcher` by `toString`, pattern and text, without the options that the allowlist permits.
- **Same mistake elsewhere** By reading: `useTransparentBounds`; `DateTimeFormatter.toString` omits the digits of `appendInstant(int)`.
