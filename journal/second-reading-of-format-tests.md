# A second reading of the tests that the formats changed

Each reader is a model that did not write the change. The testers' own readings are in the mechanisms' files.

| Test | Verdict |
|---|---|
| `MapNotationTest.treatsValueOfHeadingInTextsOfManySubjectsAsOwnValueOnly`: two notes start with a capital | As strict under the narrower rule. A new test requires withholding for the notes without capitals. |
| `DifferentialAvroTest`: a container has bytes only under the reflect data model | Narrower, as the rule is: the other models now restart with their own reader, which `AvroStandInLimitsTest` requires. |
| `DifferentialGroupTest.readOfAMissingValueAbandonsTheRun` emits a constant | As strict. With the exception's message, the planner would refuse the mapper before the tested read. |
| `CompactBlockTest`: `withdrawn_id` is not stored | As strict. Only tasks carry that field. |
| `CompactBlockTest`: `withdrawn_columns` is not stored | As strict. The file stores them, which `DictionaryChangeTest` requires. |
| `NeighborJobs.FailingThread` creates its thread through reflection | As strict. The thread and the assertions are unchanged. |
| `NestedJsonTest` and `FileFormatTest`: a public member's nested values leave | Correct under the rule, but nothing required that such a value leaves, or that the default releases none. Both are added. |
