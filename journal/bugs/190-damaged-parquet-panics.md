# 190. `load` panicked on a damaged Parquet file

- **Found by.** The tester of clients and connectors.
- **How it showed.** One wrong bit gave a stack trace and no file name.
- **Cause.** The library panics on some damage.
- **Fix.** Opening and reading recover, and refuse the file as damaged. So does a file with fewer rows than it states, which used to end early.
- **Test.** `tabular.TestDamagedParquetIsRefusedOrKeepsItsRowCount`.
