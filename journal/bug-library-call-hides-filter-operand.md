# library-call-hides-filter-operand

Open. Found by a tester, which is a model. No fix has been tried. Its script is in `cordon-tests/src/test/open-bugs`. The tester's report:

- **Kind**: leak. **Promise**: L12.
- **Trigger**: `setup` splits a setting of diagnosis prefixes with `Pattern.split`, or stores them with `Properties.setProperty`. For one ward's rows, `map` looks up a part of the sensitive field in that collection.
- **Expected**: the setting stays inside, as it does with `String.split` and a `HashSet` (the control).
- **Got**: the setting is in the untrusted worker's heap. It holds prefixes, not whole dictionary values.
- **Cause** (from reading): `CallKind.classify` gives `COMPARISON` for each unlisted call. For those, `InputFlow.callLibrary` keeps only `selectInput(argument)`, so an argument's constants and settings reach neither the result (`Pattern.split`) nor the receiver (`setProperty`).
- **Same mistake elsewhere**: `splitAsStream`, `matcher(setting).group()`, `readTree(setting)`, `toArray(array)`, `Vector.addElement`, `getPropsWithPrefix` and `getValByRegex` seem to lose the origin too. With `startsWith` on the field, their code was not seen outside; they were not run with a set lookup.
- **Repeats**: 3 of 3 heap dumps for each mapper, which share a cluster and an operand here. On a second cluster, with 10 blocks and one operand for each job, each form leaked in 2 of 2 jobs. Control 0 of 3; bfbe6e28 fails too.
