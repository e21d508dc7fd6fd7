# 323. A damaged LZ4 page of a Parquet file made `load` fill the memory

- **Found by.** The tester of clients and connectors.
- **How it showed.** `load` died with a stack trace on a file of 536 bytes.
- **Cause.** The library takes every error of LZ4 for a buffer that is too small, and doubles it. Its table of codecs cannot be changed.
- **Fix.** `checkPages` first unpacks each LZ4 page into the size that its header gives.
- **Test.** `tabular.TestABrokenLZ4PageWithoutAChecksumIsRefused`.
- **Cost.** LZ4 pages are unpacked twice in each pass.
