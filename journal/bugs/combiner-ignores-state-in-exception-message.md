# combiner-ignores-state-in-exception-message

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A caught exception's message held a count of 2 for 14,533.
- **Cause** The model of an exception dropped its constructor's arguments.
- **Fix** An exception holds the text of its arguments. Only logger methods count as logging, a logged object's `toString` must change no state, and the loop may not write an object of the job.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): CountInMessage, SetOfMessages, CountInFormattedMessage, CountInWrittenObject, LogsCountingObject.
- **Cost** Such reducers get ordered values.
