# 760. A request ID like a drain's passes a quota

- **Found by.** A review. A reading of the manual's history showed that it could be fixed.
- **How it showed.** Five outs of 900 KB with IDs that began with `drain/` all entered a space with a quota of 100 KB.
- **Cause.** A put-back was known only by its request ID.
- **Fix.** From version 5, the leader asks all shards whether the take that the ID names still keeps just those tuples (`leader/put_backs.go`). Otherwise the `out` needs room like any other. Drains of 0.4 work unchanged. What can be put back is bounded with the kept answers (bug 996).
- **Test.** `sim.TestOnlyADrainsOwnTuplesPassAQuota`.
