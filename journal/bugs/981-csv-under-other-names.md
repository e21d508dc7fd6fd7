# 981. `export -o x.arrow` writes CSV

- **Found by.** A reading of other systems' bug reports.
- **How it showed.** pyarrow could not read the file.
- **Cause.** An unknown ending meant CSV.
- **Fix.** `FormatToWrite` knows the endings of Arrow and Parquet, and refuses those of other formats. Arrow's file form is the format `feather`.
- **Test.** `endingsChooseTheFormat`.
