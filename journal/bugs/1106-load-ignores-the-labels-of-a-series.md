# 1106. load ignores the labels of a Series

- **Found by.** A tester of the clients.
- **How it showed.** Rows with their labels in different orders were stored with swapped fields.
- **Cause.** Only a `Mapping` was lined up by name.
- **Fix.** So is a Series, unless its labels are ints.
- **Test.** `test_load_lines_up_series_by_their_labels`.
