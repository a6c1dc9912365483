# shifted-element-leaks-filter-operand

- **Found by:** a tester (a model), in heap dumps of an untrusted worker. It breaks L12, also on bfbe6e28.
- **Showed as:** An operand left if rare rows moved the sensitive field to the tested index by a conditional `add`, `remove`,
  `arraycopy` or `fill`.
- **Cause:** A constant index counted as one column unless a listed call had reordered the container, and those calls were not
  listed.
- **Fix:** They now mark the container, as do the removals of queues and `ArrayUtils`, and a range that starts at a loop
  counter. This remains a list, not a proof; `open-leads.md` names what it omits.
- **Test:** `FilterPrecisionTest.operandStaysInsideIfARareRowMovesTheSensitiveField`, cases 5 to 10, which failed without the
  fix.
- **Cost:** A probe no longer clears comparisons with the elements of such a container. `lost-offloading.md` lists the measured
  jobs. That includes a container that every row fills alike (`fixed-projection-keeps-mapper-inside.md`).
