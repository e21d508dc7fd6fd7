# 922. A column stores its label

- **Found by.** A reading of other systems' bug reports, and a trial as a chemist.
- **How it showed.** A one-column frame given to `out_columns` stored its label as every score.
- **Cause.** Only the length was checked, and halving reached batches of one job.
- **Fix.** `lists_values` refuses mappings, sets and whatever has more than one dimension.
- **Test.** `test_a_column_never_stores_its_labels`.
