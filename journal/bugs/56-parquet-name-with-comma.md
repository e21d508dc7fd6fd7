# 56. A Parquet column name with a comma panicked

- **Found by.** A trial as a chemist would use it.
- **How it showed.** `score, kcal/mol` panicked, and `score,optional` wrote nulls.
- **Cause.** Names were passed to the Parquet library in struct tags, where a comma starts an option.
- **Fix.** The schema is built from nodes, in a group that keeps their order.
- **Test.** `cli.TestDrainsKeepWhatTheyTake/Parquet_columns`.
