# 1809. A missing text in a frame's rows is loaded as `nan`

- **Found by.** Other systems' public bug reports.
- **Cause.** pandas gives a missing text as a float NaN. It was sent as a float, which a column of text spells out.
- **Fix.** Python sends NaN as a missing value, as pandas does to Parquet. Among numbers, or alone, that is `nan` again.
- **Test.** `test_nan_among_texts_is_missing`.
