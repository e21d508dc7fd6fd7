# 466. Beside another thread, `space.load` missed its caller's buffered rows

- **Found by** the tester of clients and connectors.
- **How it showed.** A program with an idle thread, or under asyncio, wrote 1,000 rows and loaded the file before it closed it. The call succeeded with 785, as in 0.2.
- **Cause.** One test decided both whether to flush the file and whether it is finished. Python writes its buffer out at the end of a `write`, so the command saw no cut row.
- **Fix.** The file is always flushed. Whether it is finished is decided as before, so the command holds back half a row, and [446](446-callback-writes-half-a-row.md) does not return.
  Beside another thread, a compressor is not flushed, since it has no lock. Neither is a pipe, which may be full.
  Refusing every file that is still open was rejected: it would stop programs that flush for themselves, or that load a file as it grows.
- **Test.** Python's `test_buffered_rows_load_beside_another_thread`.
- **Cost.** A buffered last row without its line end now makes such a call raise. Rows in the buffer of native code or of a compressor can still be missed.
