# status-prints-partial-link-total

- **Found by:** a tester, a model.
- **Showed as:** After a leader change with one gateway down, `cluster status` printed the other's bytes as the total.
- **Cause:** The leader reports only the gateways that it has heard.
- **Fix:** The total is then printed as unknown, with the missing gateways. The stored totals were not used, since they lag by up to 1%. A retired gateway's bytes still leave the total.
- **Test:** `ClusterHealthTest`, which covers only the list of gateways. It was not run without the fix. The tester's script passes.
- **Cost:** None.
