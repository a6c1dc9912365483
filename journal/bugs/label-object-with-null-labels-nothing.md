# label-object-with-null-labels-nothing

- **Found by:** a tester (a model), as a lead without a script.
- **Showed as:** In JSON Lines, the label `{"dx": null}` labeled nothing.
- **Cause:** Only the scalars within a label were read.
- **Fix:** A member of a label that has the name of a column labels it.
- **Test:** `FormattedValueTest.labelThatIsAnObjectNamesColumnsByItsMembers`, seen to fail without the fix.
- **Cost:** None.
