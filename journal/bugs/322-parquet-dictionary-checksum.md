# 322. A damaged Parquet dictionary loaded although it had a checksum

- **Found by.** The tester of clients and connectors.
- **How it showed.** `c1ccccc1Br` was stored as `c1ccccc1Cr`, with exit code 0.
- **Cause.** The library checks no checksum when it reads a dictionary after a seek, which is how it starts a file.
- **Fix.** `checkPages` checks each dictionary page when the file is opened.
- **Test.** `tabular.TestADamagedParquetDictionaryIsRefused`.
- **Cost.** Dictionaries are read twice in each pass.
