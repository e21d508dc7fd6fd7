# 185. A remark beside one row made the rows above it a title

- **Found by.** The tester of clients and connectors.
- **How it showed.** 16 of 30 rows were skipped, also with `--header`. One-column files with commas lost their top and were split.
- **Cause.** The first of the fullest rows was taken for the header, whatever stood above it.
- **Fix.** Rows that are filled as the table's are, or read as its header or its data, are no title. Where both readings remain, `load` asks for `--skip`, or for `--delimiter tab` if the file may have one column.
- **Test.** `tabular.TestRowsAreNotTakenForATitle`.
- **Cost.** A one-word title directly above a table with no header needs `--skip 1`.
