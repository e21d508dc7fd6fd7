# 517. Sound Parquet files were called damaged

- **Found by** trying other systems' public bug reports here, and the format's own test files.
- **Cause.** The library takes a column's codec from the first row group, lacks a few parts of the format, and `load` called all its errors damage.
- **Fix.** The library sees each row group as a file of its own, so mixed codecs load. So does codec 5 where it means plain LZ4, as it does for fastparquet.
  What it still cannot read is named, with the advice to save the file again: Hadoop's LZ4, LZO, ALP, encryption, a metadata key without a value, and an empty page of version 2.
- **Test.** `TestSoundParquetFilesAreNotCalledDamaged`. Of the format's own test files, those that are still called damaged are damaged or malformed on purpose.
