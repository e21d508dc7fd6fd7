# 523. The partition `pdb=1e66` became a float

- **Found by** partitioning frames by values that look like other types.
- **Cause.** A folder's value was typed as a cell of a CSV file is, though pandas had recorded in each file that the column is text.
- **Fix.** That record decides.
- **Left.** DuckDB, Polars and Spark write no such record, and that of a categorical column lacks the type. If the files lack the column and every value reads as a number, it needs `--types`, as it does in a CSV file.
- **Test.** `loader.TestColumnsOutsideTheRows`.
