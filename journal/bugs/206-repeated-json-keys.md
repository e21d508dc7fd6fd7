# 206. `export --names a,a,b` wrote JSON objects with a repeated key

- **Found by.** A lead of the tester of clients and connectors.
- **How it showed.** Other readers keep one of the two values, and `load` refuses the file.
- **Cause.** Only Parquet checked the names.
- **Fix.** JSON Lines refuses repeated names too, before anything is taken.
- **Test.** `tabular.TestJSONKeysMustDiffer`.
