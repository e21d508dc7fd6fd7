# 518. A DuckDB relation did not load, and left a stray file

- **Found by** a trial as a chemist would use it.
- **Cause.** `space.load` took anything with `write_parquet` for a Polars frame. DuckDB's method of that name made a path of the buffer that it was given.
- **Fix.** Polars and pandas are known by their types. All else goes through Arrow's stream interface.
- **Test.** Python's `test_a_duckdb_relation_loads_and_leaves_no_file`.
