# Running workers served an empty catalog

**Found by** a tester (a model), whose part was operation. An ingest succeeded against an empty dictionary, and a labeled
value left.

**Cause.** The check of the catalog's ID only logged its failure.

**Fix.** A worker refuses every call from another incarnation, the leader refuses the worker's, and the worker is
`RECOVERING` with that reason (`CatalogBinding`).

**Test.** `CatalogIncarnationTest.workersServeNoEmptyCatalog`.

**Cost.** One header on each trusted call.
