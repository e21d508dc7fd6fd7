# 1296. A compressed file costs another finalizer its constants

- **Found by.** A tester of the fix of 1292.
- **How it showed.** With a gzip file open for reading, a log's `__del__` wrote none of its 50 rows.
- **Cause.** The fixes of 1144 and 1292 emptied the program's variables and classes' attributes beside any compressed file.
- **Fix.** That happens only if one is open for writing, and plain data stays. The rest is part of [1292](1292-writer-in-a-cache.md).
- **Test.** `test_a_compressed_file_costs_no_other_finalizer_its_constants`.
