# offset-in-sum-keeps-mapper-inside

- **Found by:** a tester (a model). It is a regression of e42e812f, and was never released.
- **Showed as:** A job mapped inside if its values held a sensitive field and its reducer summed `(charge + 50) / 100` or
  `charge + 250`. The output was right.
- **Cause:** `CombinerCompiler` took the constant of every addition for an operand.
- **Fix:** `SumOffsets` exempts a constant that the addend of an integer sum adds directly to a parsed field, if it rounds a
  quotient, or if it is between 1 and 999 and the result is only summed.
- **Test:** Cases 2 to 4 of `FilterPrecisionTest.factorOfASumIsNoOperand`, which failed without the fix. Cases 4 to 6 of
  `numberThatIsComparedAfterAConversionStaysInside` pass with and without it.
- **Remaining cost:** Differences such as `2031 - year`, in a reducer or a mapper, still have an operand, since they have the form
  of a comparison. So do offsets in floating-point sums and in selections.
