# 1810. A frame's index is dropped, or is in another place than in its Parquet file

- **Found by.** Other systems' public bug reports, and a trial.
- **Cause.** Python had one rule for a frame's index, and the program another for a Parquet file's.
- **Fix.** Python's rule is gone. It sends the table that `to_parquet` would save, with pandas' description, and `tabular/pandas.go` reads that for both formats.
- **Cost.** A named index moves from the first field to the last. The changelog has the upgrade step.
- **Test.** `test_a_frame_loads_as_its_parquet_file_does`, and `test_a_cut_table_has_lost_its_index`.
