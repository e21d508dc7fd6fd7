# 973. Delta and Iceberg tables load their deleted rows

- **Found by.** A reading of other systems' bug reports.
- **How it showed.** A table of 4 rows gave 9 jobs.
- **Cause.** Only a listed folder was searched for the marks of two formats.
- **Fix.** After listing, the folders above each Parquet file are searched, once each, also for Iceberg's metadata. Patterns pass over `_temporary`.
- **Test.** `TestTablesThatKeepDeletedRowsAreRefusedUnderAnyName`.
