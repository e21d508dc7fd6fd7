# 49. Parquet columns and rows were misread

- **Found by.** A trial as a chemist would use it, and a tester who followed the others' leads.
- **How it showed.** Half floats and 128-bit ints loaded as bytes, durations and periods as bare ints, and columns with nulls as strings. A footer that said 0 rows loaded nothing.
- **Cause.** Only the physical type and the footer's count were read, and a null had no type.
- **Fix.** Half floats are converted. Columns that the file's Arrow schema calls durations, extensions of ints or wider ints are refused. Rows are counted by row group, and nulls keep their column's type.
- **Test.** `test_columns_that_parquet_stores_as_something_else_are_refused` and `test_half_floats_and_nulls_keep_their_types` in Python, and `tabular.TestDamagedParquetIsRefusedOrKeepsItsRowCount`.
- **Cost.** The FlatBuffers library is a new dependency. A null among bytes is empty bytes, as one among text is empty text.
