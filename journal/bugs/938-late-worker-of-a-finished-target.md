# 938. A late worker of a finished target fails

- **Found by.** A reading of the manual's history.
- **How it showed.** With 100 targets, the worker for the last one exited with 1.
- **Cause.** A shard kept 64 values of a field.
- **Fix.** From version 5 it keeps 2,048. The further values have room of their own, so that fields of IDs cannot crowd out another bag's first 64. Past that limit, the error still says that the cluster cannot tell.
- **Test.** `TestEachOfManyFinishedTargetsHasAPast`.
- **Cost.** Up to 256 KiB more in a shard's ledger.
