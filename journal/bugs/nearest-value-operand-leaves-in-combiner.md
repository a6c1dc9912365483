# nearest-value-operand-leaves-in-combiner

- **Found by:** a tester (a model), in heap dumps of an untrusted worker. It breaks L12, also on bfbe6e28.
- **Showed as:** A reducer selected the least `Math.abs(mrn - 48219977L)`, and the number left in the derived combiner.
- **Cause:** `CombinerCompiler` listed numbers only below a test or a call other than arithmetic. The rank of a selection has
  neither.
- **Fix:** The constant of every sum, difference and exclusive or is an operand, with the two exceptions in
  `offset-in-sum-keeps-mapper-inside.md`.
- **Test:** The third case of `FilterPrecisionTest.numberThatIsComparedAfterAConversionStaysInside`, which failed without the
  fix.
- **Cost:** Such a job maps inside if its values may hold a sensitive field. `lost-offloading.md` lists the measured jobs.
