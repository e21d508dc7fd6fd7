# 968. A large Parquet export cannot be read

- **Found by.** The reviewer of storage.
- **How it showed.** 21,500 tuples of 1 MB gave a footer of over 4 GiB, whose length wrapped round.
- **Cause.** The library keeps each row group's whole lowest and highest value.
- **Fix.** Text and bytes get no bounds. A drain reads its file's footer back and compares the rows before the file gets its name. `SkipPageBounds` alone would have been a new bug: the library then writes a page index of zeros, so `writeEnding` takes that out of the footer.
- **Test.** `TestParquetRecordsNoBoundsThatAreLargeOrWrong`.
- **Cost.** Readers cannot skip row groups by text.
