# 497. `load` dropped columns that are stored outside a file's rows

- **Found by** trying other systems' public bug reports here.
- **How it showed.** 50 molecules for each of 3 targets, in folders `target=…`, loaded as 50 jobs with no target. The files were equal, so two counted as already loaded. A pandas index of consecutive IDs vanished, and a filtered frame's row numbers became a field.
- **Cause.** A file's stored columns were taken for the table's.
- **Fix.** `tabular/outside.go` adds such columns to rows of any format, so they also count in the hashes by which loads are recognised. `loader/partitions.go` and `tabular/parquet_pandas.go` find them.
- **Options.** Taking every `key=value` folder of the path for a column would add a field to any file under a folder such as `lr=0.1`. Taking only the path as typed would lose rows again for a script that enters each folder.
  So folders are columns if they differ between a command's files, and otherwise the user must say. An index without a name is left out only if it holds ints, since text there is data.
- **Also seen.** With `partition_cols`, pandas copies the whole frame's range into each part, so the IDs are in no file. That is refused.
- **Tests.** `loader.TestColumnsOutsideTheRows` and `TestLoads/partitions`. Folders written by pandas, Polars and DuckDB were also loaded once each.
