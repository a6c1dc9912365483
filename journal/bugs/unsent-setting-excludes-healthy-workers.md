# A defect of the sent code excluded healthy workers

- **Found by.** A tester, a model, whose part was earlier suspicions.
- **Symptom.** A job that lacked a setting outside got 1 of 3 workers excluded.
- **Cause.** The trusted worker repeated the block with the job's own code and settings, and blamed the worker for the
  difference.
- **Fix.** Every plan carries the sent code, and the block is repeated with exactly that.
- **Test.** `SetupInputsTest.trustedWorkersRepeatAnUntrustedRunWithExactlyTheSentCode`.
- **Cost.** Trusted workers get the sent code, with its tables, in every offloaded plan.
