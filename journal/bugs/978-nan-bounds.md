# 978. NaN becomes a row group's bounds

- **Found by.** The reviewer of storage.
- **How it showed.** DataFusion found none of 39,767 good scores.
- **Cause.** The library never replaces bounds of NaN.
- **Fix.** Floats get no bounds and no page index, as in bug 968.
- **Test.** `TestParquetRecordsNoBoundsThatAreLargeOrWrong`.
- **Cost.** Readers cannot skip row groups by floats. Results arrive unsorted, so they seldom could.
