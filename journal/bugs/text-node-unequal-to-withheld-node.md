# text-node-unequal-to-withheld-node

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** `List.contains` found no withheld Jackson node.
- **Cause:** `TextNode.equals` is false for any other class, and withheld nodes could enter library objects.
- **Fix:** A `JsonNode` is guarded like a string before library code gets it as an argument, a result or a record's
  component.
- **Test:** `RewrittenCodeTest`.
- **Cost:** A row that passes the node of a withheld member to a library is deferred.
